# One stale disk blocked a clean restart, and a confirmed node exited

**Found by:** The project's journal.

**How it showed:** After a recovery, one older disk made the two current ones distrust theirs. And a node that its witness had admitted
exited as superseded when the third node returned.

**Cause:** Incarnation numbers from before a recovery were compared with those after it. The third node knew another run with the same
number, which was taken for a later one.

**Fix:** Saved incarnations count only within [one history](k51-foreign-disk.md). A node that meets another run with its own number rejoins
as a new incarnation.

**Test:** `SimulationHistories.KeepTheLastConfirmedReload`, `RejoinTest.ARunThatOnlyOnePeerHeardOfDoesNotSupersedeTheNextOne`.

**Cost:** That node fetches the state.
