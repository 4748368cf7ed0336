# A truncated log made `ftnat recover` bind live ports again

- **Found by** a model, area: recovery. Script: `open-recovery/k2_truncated_log_binds_port_twice`.
- **Symptom.** One node lagged, and one of the others returned from a reboot with a truncated log. About 1,750 of 6,000 live ports were bound again.
- **Cause.** Two intact states proved the ports for the command. After a reboot, a truncated log or a rolled-back volume passes for intact.
- **Fix.** The ports are known with three intact states, or with two that [are verified](../stale-disks.md) by their running process or run record.
- **Test.** `RecoveryRuleTest.ARecoveryFromTwoDisksAssumesUnknownPortsAfterAReboot`, with its mutant, and the two tests after it.
- **Cost.** Each recovery on two nodes after a reboot has the quarantine for unknown ports.
