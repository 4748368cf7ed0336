# A repeated reload applied a file that no host had any more

- **Found by** an independent tester (a model), area: fixes of the operator's tools. It also shows at 9aa123f.
- **Symptom.** A forwarded reload was delayed, and a later one denied a port. The first then undid that, and exited with 0.
- **Cause.** The primary [refused the delayed request](delayed-request-undoes-later-one.md), but its client still waited, so the node repeated the text that it had read at the start.
- **Fix.** Wherever the node looks for its client, it also reads its file again, and fails if that has changed.
- **Test.** `OperationsDelayedRequest.AReloadIsNotRepeatedOnceItsFileHasChanged`, which fails without the fix. The tester's script passes.
- **Cost.** One or two more reads of the file for each attempt. Any edit during a reload, even of a comment, can fail it.
