# K27: cold replicas with a small log never become protected

**Found** by the simulator, seed 2083918 of 0.3.0.

**Symptom.** The primary reported again and again that the log reached its replicas too slowly.

**Cause.** That log held 57 ms of batches. Replay looked at its fill every 10 ms, and the dispatcher freed it later still, so the replica refused batches.

**Fix.** The link task wakes a cold replica's replay at each commit while the log is nearly full. The simulator's log for single faults has its smaller size again.

**Test.** `SmallLogTest.ColdReplicasStayProtected`.

**Cost.** Two divisions for each commit on a cold replica.
