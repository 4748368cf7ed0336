# The export sends a foreign group's events, and waits for a hanging read (open)

- **Found by** models, area: exports. Both are parts of K26, whose [other parts](export-has-unmarked-wrong-times.md) are fixed, limits, or [open too](recovery-omits-exported-releases.md).
- **Fix.** None was tried.

| Symptom | Cause | Test |
| --- | --- | --- |
| On a disk from another installation, a node exports the events of a group that ran only while its own was stopped | Nothing in a trail names its installation | `ForeignArchive.ExpectedFailureIsExportedIfItsGroupRanWhileTheOwnWasStopped` |
| While a read hangs on the primary's disk, a collector with a backlog gets no events until a switchover | The read blocks that collector's sender | `ExportBacklog.ExpectedFailureAHangingReadDelaysTheEventsInMemory` |
