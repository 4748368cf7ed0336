# A reload during the scan for RSTs made a replica diverge

- **Found by** a model, area: the fixes of the group and the link thread.
- **Symptom.** After one replica's crash, a reload made the other discard its state. With many static mappings, the primary's rows could get changes that the log lacked. 0.5.0 did not have it.
- **Cause.** No writer may run between the append of a policy and its installation. The new `ResetDemoter` has a thread of its own, which neither the workers' pause nor the operator task stops.
- **Fix.** `LogWriter::run_operator_inputs` runs nothing from `submit_policy` until `finish_policy`, whoever calls it. The script then passed 30 rounds.
- **Test.** `OperatorTaskTest.NoOtherTaskLogsInputsUntilAPolicyIsInstalled`.
- **Cost.** None.
