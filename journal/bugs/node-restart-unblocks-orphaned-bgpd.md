# A node's restart unblocks a bgpd that has outlived its zebra (open)

- **Found by** an independent tester (a model), area: the fixes of networks. Script: `node_restart_unblocks_orphaned_bgpd`.
- **Symptom.** zebra crashes and is started again alone, and then ftnat is restarted. That loses packets for 0.3 to 4 s. In 4 of 6 runs the routers kept the node's routes, and its later crash lost a third of the flows until the test ended.
- **Cause,** from reading. The orphan's inode ends with the process. The new one sees a zebra that makes progress, and removes the blocking rules.
- **Fix.** None was tried. The tester suggests: store the inode with the rules, or in the runtime directory. Restarting zebra and bgpd together avoids the bug.
- **Test.** `tests/known_bugs/node_restart_unblocks_orphaned_bgpd`, an expected failure. It showed in one of three runs, with 2,106 of 11,232 datagrams lost, and its control lost none.
