# A recovery ends the rest of the previous group's blocks (open)

- **Found by** an independent tester (a model), area: the fixes of the core. Script: `recovery_ends_previous_groups_quarantine`, which is not in the repository.
- **Symptom.** All nodes of a new group crash in its first `port_block_quarantine`. 56 of 400 new subscribers then get a block that another held 4 s before.
- **Cause,** from reading. `PortPool::avoids_inherited_blocks` is false during a recovery's quarantine.
- **Fix.** None was tried. The tester suggests: drop that condition, and keep the preference for the upper half.
- **Test.** None.
