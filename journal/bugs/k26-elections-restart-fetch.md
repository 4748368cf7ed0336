# K26: each election restarts a fetch

**Found** in the project's journal.

**Symptom.** With an election every second, a fetch of 2 s never ended.

**Cause.** A fetching node asked each new primary for a snapshot, since the old one's might have batches that the new one lacks.

**Fix.** The session continues. The snapshot is adopted only at a position of the node's log, and a later truncation below it discards the state, so the rule was redundant.
The deposed source may be dead or throttled, so the fetcher gives it 500 ms of silence and 2 s in all. The latter doubles each time, so a fetch of any length ends.

**Test.** `StateFetchTest.ItContinuesThroughSwitchovers`, `SnapshotTransferTest.AFetchGivesUpOnADeposedSourceThatIsSilent`. The script is protected after 3.7 s and one fetch.

**Cost.** A fetch from a throttled, deposed primary restarts 2 s later than before.
