# A former primary kept an idle connection to the collector

**Found by** an independent tester (a model), area connectors. Rank 2. 0.3.0 has it too.

**Symptom.** After one switchover, a collector that reads one connection at a time, such as `nc -lk`, got no further event. The events stayed due.

**Cause.** A sender opens a replacement connection even if nothing is due, so that a later crash of the collector shows. On a node that was no longer the primary, nothing ever closed it.

**Fix.** A former primary shuts down the connection that carried its events at once, and closes the replacement when everything that it sent is settled.

**Not chosen.** Closing at the demotion and leaving the settling to the new primary. With an election every minute, nothing would ever settle, and each new primary would repeat more.

**Test.** `CollectorSenderTest.AFormerPrimarySettlesItsBatchesAndThenHoldsNoConnection` fails without the fix.

**Cost.** One more connection to the collector for each election. Such a collector can still wait up to a minute while that idle connection is first in its backlog.
