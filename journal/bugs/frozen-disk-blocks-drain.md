# A frozen disk blocked its machine's agent

- **Found by** an independent tester (a model), area: fixes of the fleet.
- **Symptom.** After `fsfreeze`, the drain of a machine with two members never ended.
- **Cause.** The agent waited without a timeout to reap a killed node, and opened `node.log` on the member's thread.
- **Fix.** A killed process that outlasts 2 s runs no more code of its own, so it counts as ended and is reaped in the background. `DiskTask` opens the log. `DiskTask` could also report an older write's success for a newer one; it now compares the version.
- **Test.** `test_a_node_that_cannot_be_reaped_blocks_no_drain` and `test_a_hanging_disk_blocks_neither_a_nodes_restart_nor_the_agents_stop`. The race in `DiskTask` is from reading, and has no test.
- **Cost.** None.
