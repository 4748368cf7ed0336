# K107: "end them, then reload again" fails while no connection is listed

**Found by** an independent tester (a model), area `packets`.

**Symptom.** A reload that removed a static mapping was refused for about 2 s after `connections --end`.

**Cause.** The check counts rows, and an ended or expired connection keeps its row until the sweeper removes it.

**Fix.** A reload that changes static mappings first looks for the rows of their inside endpoints. If none is live, it waits for their removal, up to 10 s.

**Test.** `OperationsPoolChange.AStaticMappingIsAddedRightAfterAnEndAndRemovedWhileInUse`. The wait now concerns only added mappings, since a removal [ends its connections](../static-mapping-removal.md).

**Cost.** Such a reload scans the connection table once, on the command's thread.
