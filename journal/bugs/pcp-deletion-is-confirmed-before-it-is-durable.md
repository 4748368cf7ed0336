# A PCP deletion was confirmed before it was durable

- **Found by** a model, area: core.
- **Symptom.** While the disks hung, a repeated deletion got `SUCCESS`. After a power loss the port was open again.
- **Cause.** The sweeper had removed the row, and a request without a row waited for no disk.
- **Fix.** It waits for its subscriber's last batch, which is not before the removal.
- **Test.** `Pcp.ARepeatedDeletionWaitsForTheDisksAlsoAfterItsRowIsRemoved`.
- **Cost.** The deletion of a mapping that never existed can wait for one sync.
