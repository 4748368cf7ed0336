# A recovery ends the rest of the previous group's blocks (open)

- **Found by** an independent tester (a model), area: the fixes of the core. Script: `recovery_ends_previous_groups_quarantine`.
- **Symptom.** All nodes of a new group crash in its first `port_block_quarantine`. 56 of 400 new subscribers then get a block that another held 4 s before.
- **Cause,** from reading. `PortPool::avoids_inherited_blocks` is false during a recovery's quarantine.
- **Fix.** None was tried. The tester suggests: drop that condition, and keep the preference for the upper half.
  That condition also selects how a replica replays a block's allocation, and the search for an uninherited block ignores a recovery's masks. So it was left alone in the release's last hour.
- **Test.** `tests/known_bugs/recovery_ends_previous_groups_quarantine`, an expected failure: 102 of 400, and 0 with `--control`.
