# A delayed `drain --force` undid a later `undrain`

- **Found by** an independent tester (a model), as a lead from reading. Only the test below has shown it.
- **Symptom.** A write that reached etcd after its command had failed, and after a later `undrain`, drained the machine again. With `--force`, its next loss would have counted as a declared death.
- **Cause.** The write had no condition.
- **Fix.** Each change of a drain also writes the machine's key under `drain_writes/`, and requires the revision that it has read there. The drain's own key is not enough, since `undrain` deletes it.
- **Test.** `FleetStoreTest.ADelayedDrainDoesNotUndoALaterUndrain`.
- **Cost.** One more read for each command, and one empty key for each machine that was ever drained.
