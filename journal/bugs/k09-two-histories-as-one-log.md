# Two disks of different histories were taken as one log

**Found by:** The project's journal.

**How it showed:** A disk of an earlier group ended at the same epoch and batch as the current ones. Its node did not fetch, and broke 200
of 200 connections.

**Cause:** Equal positions were taken to imply equal logs.

**Fix:** Heartbeats carry the ID of the log's history ([k51](k51-foreign-disk.md)). A replica fetches if it differs from the primary's.

**Test:** `SimulationHistories.KeepTheLastConfirmedReload` compares all three nodes' states;
`HistoryTest.AnEarlierGroupsDiskWithAHigherEpochIsDiscarded`.

**Cost:** None beyond that of k51.
