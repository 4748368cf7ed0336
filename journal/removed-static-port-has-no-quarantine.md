# A removed static mapping's port goes to another subscriber within seconds

**Found by** an independent tester (a model), area `core`. Rank 3. Open.

**Symptom.** A static mapping's connection was ended, and a reload removed the mapping. Another subscriber, which filled the address, emitted from its port after 6 to 7 s, with `port_block_quarantine` at 120 s.

**Cause.** `PortPool::install_policy` frees the mapping's block at once. That block has no owner, and so no quarantine.

**Fix.** Not attempted. A static block's reservation is derived from the policy in force. A quarantine needs new state in snapshots and in the log, and must not apply when an earlier version's log is replayed.

**Test.** `removed_static_port_has_no_quarantine`, an expected failure.
