# `apply` checked the MTU, the memory and the log only on the primary

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** It exited with 0, and a restarted replica exited with 2.
- **Cause.** An agent's reload skipped the check on the peers.
- **Fix.** It runs that check, without the comparison of their files.
- **Test.** `OperationsReloadCheck.ReloadRefusesAPolicyThatExceedsTheLogOfAPeer`.
- **Cost.** None.
