# A restart on a nearly full disk gave away another quarter of the reserve

- **Found by** an independent tester (a model), area: disks, from reading.
- **Symptom.** `state/reserve` lost a quarter whenever a node restarted before the audit trail had used its share, and the disk then filled.
- **Cause.** [A start](k59-full-disk-deletes-log.md) took the share for freed only if the disk had under 256 KiB free.
- **Fix.** A process frees it only once it has seen more free space than an earlier share leaves.
- **Test.** `UnwritableDiskTest.ARestartBeforeTheAuditShareIsUsedFreesNoSecondOne`, on a real tmpfs. It fails without the fix.
- **Cost.** None.
