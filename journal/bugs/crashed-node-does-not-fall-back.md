# A crashed node did not fall back

- **Found by** an independent tester (a model), area: upgrade. Script: `open-upgrade/crashed_node_does_not_fall_back`.
- **Symptom.** It exited if its edited file named a missing interface or an unusable socket, or had an invalid value in any `[[node]]`.
- **Cause.** Only an `InputError` led to the fallback, and finding the data directory validated every key of every node.
- **Fix.** Any error before the node has joined leads to it, and only the names and the directories are read.
- **Test.** In `tests/migration/test_restarts.py`, `test_a_crashed_node_falls_back_after_any_start_error`.
- **Cost.** None.
