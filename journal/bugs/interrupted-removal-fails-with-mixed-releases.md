# With mixed releases, an interrupted command failed with a false reason

- **Found by** an independent tester (a model), area: upgrade. Script: `interrupted_removal_fails_with_mixed_releases`, which is not in the repository.
- **Symptom.** An election interrupts `mapping remove` from an upgraded node at a primary of 0.5.0. It exits with 1 and names another change, although there was none. The forward stays.
- **Cause,** from reading. The greeting of 0.5.0 has no policy batch, which [the check of repetitions](interrupted-reload-undoes-later-reload.md) takes for another change.
- **Fix.** The error says that the earlier policy is unknown, and to run the command again. The command still fails, since a repetition without that batch could undo a later change.
- **Test.** `RequestForwarder.ARepetitionAfterAnUnknownPolicyBatchFailsWithoutClaimingAnotherChange`.
