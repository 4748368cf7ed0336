# `fleet apply` accepted tables that exceed the machines' memory

- **Found by** an independent tester (a model), area: fleet, as a lead.
- **Symptom.** `apply --restart` stored a `max_connections` that needs 143 GiB, on machines with 126 GiB. All three nodes stopped, and none started until the value was lowered.
- **Cause.** Only a node checked its memory, at its start.
- **Fix.** Each agent reports its machine's memory. `apply` refuses a file with which the members on a machine need more than that, and more than they do now.
- **Test.** `FleetMemoryTest.ApplyRefusesSettingsThatExceedAMachinesMemory` fails without the fix. On real processes, that `apply` now exits with 2, and the shard keeps serving.
- **Cost.** One key in each member's report.
- **Limits.** The controller places members by slots, not by memory. A machine without a report is not checked, nor is a cgroup's limit or the memory of other programs.
