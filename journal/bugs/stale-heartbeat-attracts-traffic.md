# A heartbeat from before a long pause attracts traffic

**Found by** `.ci/run` at e1d28a68.

**How it showed.** `System.tunnel` lost one packet, 2 ms after a primary had resumed from a pause of 2 s. The gateway logged that it steered to that node, which counted one `not_primary` drop.

**Cause,** inferred from those logs. A link thread that is paused within a step still sends that step's heartbeat, which says that the node is healthy. If the other two are a little late just then,
the router prefers it. Its workers are discarding the frames that waited through the pause, and the new one with them.

**Fix.** The heartbeat that ends an absence of over a read lease counts as withdrawn. The next one counts as before.

**Test.** `RouterTest.AHeartbeatFromBeforeALongPauseAttractsNoTraffic` fails without the fix. The loss itself was seen once, and was not reproduced.

**Cost.** A node that was absent gets traffic at most one heartbeat later. `Fuzz.tunnel_fuzzer` asserted that one heartbeat is enough, and now sends such a node's twice.
