# `reload` accepted a key file that no start would load

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** Exit code 0 with mode 0644.
- **Cause.** The check ignored an error.
- **Fix.** It reports it.
- **Test.** `OperationsReloadCheck.AnotherKeyAtTheSamePathIsRefusedAndReported`.
- **Cost.** None.
