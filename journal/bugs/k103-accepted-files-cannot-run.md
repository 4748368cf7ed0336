# `reload` and `check-config` accepted files with which a node cannot run

- **Found by** two independent testers (models), areas: operator's tools, and limits.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Another key was accepted, and the restarted node was refused | `key_file` counted as a key that a restart applies | Refused, unless the new file has the running key | `OperationsReloadCheck.AKeyThatNeedsAStopIsRefusedAndReported` |
| An MTU above the interface's was accepted, and the node did not start again | Only a start read the interfaces | Every reachable node checks a raised MTU first | `tests/real_clients/test_reload.py` |
| A replica could never store a policy larger than its running log | The check used the file's size, not the running one | Every reachable node checks its running log and its memory first. Removed mappings count too | `OperationsReloadCheck.ReloadRefusesAPolicyThatExceedsTheLogOfAPeer` |
| A valid file's group never served | The required log size omitted the pool's ranges | They count | The large pool in `tests/config/bad_input_test.cpp` |

Peers get the requirements, not the file, so that none parses a large one again.

- **Cost.** That of [the check of the peers' files](k102-files-of-other-hosts.md), which is the same request.

## A node that is cut off was not checked

- **Symptom.** The reload succeeded, and a node whose running log was too small caught up only after a restart.
- **Fix.** Each node polls its peers' limits, also those that a peer knows of the third node. A peer that does not answer is checked with the last ones, unless the file gives it another address.
- **Not chosen.** Refusing every reload that needs more while a node is down: adding pool addresses must work then.
- **Test.** `OperationsReloadCheck.APeerThatDoesNotAnswerIsCheckedWithItsLastKnownLimits`.
- **Cost.** One thread, and one bulk connection to each peer every 10 s. A dead node's limits hold until it returns or gets another address.
- **Checked.** The test fails when the last known limits are ignored.
  The testers' four scripts pass too.

## A node that had been away since both peers started

- **Symptom.** It was not checked, since the limits were in memory. `tests/known_bugs/reload_skips_cut_off_node` showed it. Its first version passed for a wrong reason: its static mappings collided with spare blocks.
- **Fix.** Each node saves the limits in `peer-limits`, on a thread for which no stop waits. They have the time of their node's clock, so that a saved value gives way to a newer one from the other peer.
- **First attempts.** With only that, the script failed 2 of 4 runs: the node had restarted with a smaller log just before the cut, and its peers had not polled it yet. So a node now sends its own limits with each poll.
  That still failed 3 of 8, and none of 10 once a node looked for reachable peers every 5 ms in its first second.
- **Tests.** `OperationsReloadCheck.APeersLastKnownLimitsSurviveARestartOfTheOtherNodes` fails without the fix. `OperationsReloadCheck.SavedLimitsGiveWayToNewerOnesFromTheOtherPeer` guards against an outdated file.
- **Cost.** One small write for each change of a peer's limits. A restart no longer clears a dead node's limits; deleting the file on both stopped peers does.
- **Limit.** No node can know limits that changed while their node was cut off. The command names each node that it could not ask.

