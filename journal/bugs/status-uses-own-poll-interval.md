# `fleet status` called slowly polling agents silent

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** Over 20 of 30 samples were not `protected`. A regression of [K130's fix](k130-protected-on-old-reports.md).
- **Cause.** The limit came from the command's own file.
- **Fix.** Each agent reports its limit.
- **Test.** The tester's script, and `FleetStoreTest.FindsAMachineThatStopsRenewingLongBeforeItsLeaseExpires`.
- **Cost.** None.
