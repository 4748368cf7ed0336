# A power loss just after an election needed the operator

- **Found by** a model, area: recovery. Script: `open-recovery/k5_power_loss_after_election_needs_operator`.
- **Symptom.** If the primary lost power 30 ms before the others, the group waited for `ftnat recover`: `the fence has seen an epoch that no node knows`.
- **Cause.** The survivors served in a new epoch that no disk had synced. Two rolled-back volumes look the same.
- **Fix.** The fence also records [the durable epoch](../stale-disks.md#the-fences-epoch), and a recovery of three nodes needs to know only that.
- **Test.** `RecoveryRuleTest.AnEpochThatNoDiskHasSyncedNeedsNoOperator`, with its mutant. `TwoVolumesFromBeforeADurableEpochWaitForTheOperator` guards the other side. Two random schedules have lost their exception for this case.
- **Cost.** 8 bytes in each report and status of the tunnel. It needs an upgraded gateway.
