# Migrated clean stops hid a later state

**Found by:** An independent tester (a model), who read the fix of k50 to k57.

**How it showed:** A node that had begun to run alone under 0.3.0 lost that run to its peers' disks, 5,069 connections. And a recovery
ignored the migrated disk of a fetching node, 20,037.

**Cause:** The old run had no recovery record. A migrated clean stop has no committed position, so the committed part of its state was
empty.

**Fix:** The migration gives a clean stop without an incarnation number a history of its own. A node that has committed nothing since its
start announces its whole disk while it fetches. A run that crashed has no clean stop, but under 0.3.0 it began a branch, whose ID is its start time. The
migration keeps that time in the history, and a state never covers one whose branch began later. With real nodes of 0.3.0, such a run's 20 connections
were lost before. Now the group waits, and `ftnat recover --from` keeps them. Earlier formats have no branches, so the changelog keeps the step of emptying
the peers' `state/`.

**Test:** `test_a_node_that_ran_alone_has_its_own_history` in `tests/migration/test_upgrade.py`. The second case has only the tester's
script, and the crashed run `StateSummaryTest.AMigratedStateDoesNotCoverOneWhoseBranchBeganLater`.

**Cost:** None.
