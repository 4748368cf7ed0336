# A reload locked out a node that had missed the upgrade

- **Found by** an independent tester (a model), area: upgrade. Script: `open-upgrade/reload_locks_out_unmigrated_node`.
- **Symptom.** After the group had reloaded `inside_prefixes` or `port_block_size`, a node with files of 0.4.0 exited with 2.
- **Cause.** A state that the file does not fit was given up only if it was another group's.
- **Fix.** It is also given up if a peer has a later state of its group, and a primary can supply it.
- **Test.** `test_a_node_of_version4_joins_after_its_group_has_reloaded_the_inside_prefixes` in `tests/migration/test_upgrade.py`.
- **Cost.** None. The files of releases before 0.4.0 name no group, and must still be removed.
