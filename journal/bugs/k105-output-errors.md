# Commands exited with 0 when their output could not be written

- **Found by** an independent tester (a model), area: operator's tools.
- **Symptom.** `show-config` and others left an empty file on a full disk, and exited with 0.
- **Cause.** Nothing checked the last flush of standard output.
- **Fix.** Every command flushes before it exits with 0, and fails otherwise. `lookup` exits with 4, since its 1 means "no subscriber".
- **Test.** `LookupCommand.CommandsFailIfTheirOutputCannotBeWritten`.
- **Cost.** None.
