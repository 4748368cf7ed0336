# Backups outvoted a crashed node's current disk

**Found by:** An independent tester (a model), in the areas commit, restart and leads.

**How it showed:** One backup, two backups, or a copy of a peer's `state/` resumed by themselves beside a crashed node's current disk, which
was then discarded. Up to 20,000 connections were lost.

**Cause:** A crashed node has no saved incarnations, so its disk was no evidence. And `clean-stop` did not say whose it was.

**Fix:** The rule of [k50](k50-replication-enabled-again.md): the crashed node's committed position must be covered. `clean-stop` names its
node, and another node's counts as a crash.

**Test:** `HistoryTest.TwoBackupsDoNotOutvoteACrashedNodesDisk`, `HistoryTest.APeersCleanStopIsNotThisNodes`.

**Cost:** Those starts now need `ftnat recover`. A migrated `clean-stop` fits any node, once.
