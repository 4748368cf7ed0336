# A recovery never served if the saved policy exceeded the log

**Found by** an independent tester (a model), area operator tools. Rank 2, and K103 by another trigger. 0.3.0 has it too.

**Symptom.** The policy in force had 60,000 static mappings and 60,000 exemptions, and the file a small policy with `log_buffer_mb = 1`. After a power loss, `ftnat recover` exited with 0 each time, and the nodes returned to `waiting`.

**Cause.** The log's size was checked against the file's policy only. A recovery's first batch is the saved policy, which never found room.

**Fix.** After the load, a node enlarges its log to what the saved policy needs, and logs a warning.

**Not chosen.** Refusing the start. A node that was down during the reload to the small policy has the large one on its disk, and would never start with the current file.

**Test.** `OperationsReloadCheck.ARecoverySucceedsWithAFileWhoseLogIsTooSmallForTheSavedPolicy` fails without the fix.

**Cost.** One encoding of the policy at each start.

**Not covered.** A node that starts with an empty disk keeps the configured size until its next start. `recover` still returns at the election, before the first commit.
