# A power loss undid a command that had returned

- **Found in** the project's manual, which stated it as a limit.
- **Symptom.** With syncs of 2 s, a power loss undid 4 of 4 reloads and 4 of 4 `connections --end` that had exited with 0, even with `wait_for_disk`.
- **Cause.** `OperatorTask` waited for the commit and one read lease, and never for a disk.
- **Fix.** It also waits until the change's batch is durable. If the durable batch stands still for 8 s, or after 60 s in all, the command fails and says that the change is in force but
  not durable. A command that finds nothing left to change waits in the same way, or repeating a failed command would have reported success at once.
- **Tests.** `DurabilityTest.AReloadReturnsOnceTwoSlowDisksHaveIt` and `AReloadWithOneWorkingDiskTakesEffectAndFails`. The simulator checks that a confirmed reload survives a
  power loss; with the mutant `confirm_before_durable` it does not.
- **Cost.** None for a change, while a sync takes less than the 500 ms that the command waits anyway. A command that changes nothing now takes those 500 ms too.
