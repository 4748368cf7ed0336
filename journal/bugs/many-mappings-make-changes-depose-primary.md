# With many static mappings, a change deposed each primary that tried it

- **Found by** a model, area: record (`many_mappings_make_changes_depose_primary`).
- **Symptom.** With 65,000 static mappings, `mapping add` never ended, and the epoch rose by 170 in 25 s.
- **Cause.** The link thread built a hash map of every mapping's batch and installed the policy before it sent the policy batch or another heartbeat. The replicas elected another primary, which lacked the batch, and the command began again.
- **Fix.** The mappings' batches are a vector, built before the workers pause. The link thread only appends the batch, and the operator thread installs the policy. [The options and times](../link-thread-and-pauses.md).
- **Tests.** `OperatorTaskTest.TheLinkTaskLeavesTheInstallationOfAPolicyToTheOperatorTask`, `OperatorTaskTest.ADemotionInstallsAnAppendedPolicy`.
- **Cost.** 8 bytes for each mapping. No snapshot starts between the append and the installation.
