# `fleet apply` ignores the memory of a machine whose agent is stopped (open)

- **Found by** an independent tester (a model), area: upgrade. Script: `apply_ignores_memory_of_stopped_machine`, which is not in the repository.
- **Symptom.** It accepts a table that exceeds that machine, whose node then uses 776 MiB of 600.
- **Cause,** from reading. The check visits only the machines that have a leased `live/memory/` key.
- **Fix.** None was tried. The tester suggests: refuse growth on a machine of unknown size, or store its last size.
  The first would also refuse a larger pool whenever a machine is down, or has an agent of 0.5.0. The second needs a new key in etcd. Neither was safe in the release's last hour.
- **Test.** `FleetAgentTest.ExpectedFailureApplyIgnoresTheMemoryOfAMachineWhoseAgentIsStopped`.
