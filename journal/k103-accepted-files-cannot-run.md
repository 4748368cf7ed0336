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
- **Remains.** The limits are in memory, so a node that has been away since both peers started is not checked. The command names it.
  `tests/known_bugs/reload_skips_cut_off_node` shows it. Its first version passed for a wrong reason: its static mappings collided with spare blocks.
- **Checked.** The test fails when the last known limits are ignored.
  The testers' four scripts pass too.
