# A failed reload took effect after a later one that changed nothing

- **Found by** an independent tester (a model), area: fixes of the operator's tools. It also shows at 9aa123f.
- **Symptom.** A reload failed on a stalled `operator` thread with no successor. The file was restored, and its reload exited with 0. The failed file was then in force.
- **Cause.** The second reload compared its file with the committed policy while the first was still queued.
- **Fix.** While the last change is pending, a reload always queues its own.
- **Test.** `OperationsOperatorStall.AFailedReloadDoesNotUndoTheRestoredFile`, which fails without the fix. The tester's script passes.
- **Cost.** None.
