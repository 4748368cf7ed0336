# `apply --restart` failed because of an automatic move

**Found by** the fleet's random faults (an independent tester's script; a model), seed 3004. Rank 3.

**Symptom.** Just after `status --wait` had passed, `apply --restart` exited with 2 and asked for a repair. Nothing was lost.

**Cause.** The controller had begun to move a member in between, which makes the shard `degraded`.

**Fix.** The command waits up to 30 s for a move to end and for the protection to return, and then asks for new reports as before.

**Test.** `test_a_restart_waits_for_a_running_move` fails without the fix.
