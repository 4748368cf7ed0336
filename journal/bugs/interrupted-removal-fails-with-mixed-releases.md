# With mixed releases, an interrupted command fails with a false reason (open)

- **Found by** an independent tester (a model), area: upgrade. Script: `interrupted_removal_fails_with_mixed_releases`, which is not in the repository.
- **Symptom.** An election interrupts `mapping remove` from an upgraded node at a primary of 0.5.0. It exits with 1 and names another change, although there was none. The forward stays.
- **Cause,** from reading. The greeting of 0.5.0 has no policy batch, which [the check of repetitions](interrupted-reload-undoes-later-reload.md) takes for another change.
- **Fix.** None was tried. The tester suggests: say that the batch is unknown, and that the command should be repeated.
- **Test.** None.
