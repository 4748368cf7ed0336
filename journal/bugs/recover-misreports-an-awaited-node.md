# `recover` reports a node as absent that it has waited for

**Found by** an independent tester (a model), area operator. Rank 3; a regression of the wait for a paused node.

**Symptom.** A node that is paused for 400 ms around the command takes part, but the output says that it does not.

**Cause.** `recover_group` used the peers' reachability and positions from before that wait.

**Fix.** The member records each peer that answers until the recovery's election begins, with its position, and the reply uses those. If such a peer falls silent again, the command fails, as it does for one that answered at the request.

**Test.** `RestartTest.ARecoveryReportsAPausedNodeAsAbsentOnlyIfItDidNotWaitForIt` fails if only the request records the peers. The tester's script passes.

**Cost.** None.
