# A smaller table prolonged an outage

- **Found by** an independent tester (a model), area: upgrade. Script: `open-upgrade/smaller_table_prolongs_outage`.
- **Symptom.** After a reload to a lower limit, the primary crashed while a replica restarted. All traffic then stopped until the crashed machine returned.
- **Cause.** Only a primary states the group's requirements. Without one, the node waited 5 s, renumbered its slots alone, and could not fetch the survivor's larger state. Its restart then waited 20 s for that fetch.
- **Fix.** A node keeps its saved capacity if a peer is admitted and none is the primary, and does not probe a peer that cannot win without it. A stop does not wait for a fetch that needs a larger table.
- **Test.** In `tests/migration/test_restarts.py`, `test_a_node_does_not_compact_its_table_while_a_peer_waits_for_it`.
- **Cost.** That node frees its memory only at a later restart. At a start of the whole group with different files, the smaller nodes still renumber, and then start again: service resumed after 1.0 s in three runs, and 1.6 s in one on a busier host.
