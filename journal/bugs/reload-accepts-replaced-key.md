# `reload` accepted another key at the same path

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** No error and no warning, and the next restarted node was refused.
- **Cause.** The key was read only if its path had changed.
- **Fix.** A reload and the mismatch check always read it.
- **Test.** `OperationsReloadCheck.AnotherKeyAtTheSamePathIsRefusedAndReported`.
- **Cost.** None.
