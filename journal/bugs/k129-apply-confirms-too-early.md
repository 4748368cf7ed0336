# K129: `apply` exits with 0 for a file that is not in force

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** After `apply`, new subscribers still got a removed address and a static mapping was missing. After a restore of etcd, a file that the agents discarded was confirmed.

**Cause.** An agent reported the file's version although it had restricted the pool to the granted addresses. `apply` accepted any version at or above its own.

**Fix.** An agent reports the version only with the whole pool, and no pending restart. `apply` requires that etcd still has its text, and that each primary reports exactly that version.

**Tests.** `test_an_address_moves_only_after_its_shard_has_retired_it` and `test_apply_trusts_neither_an_old_report_nor_the_version_of_another_file`. Two helpers of
`tests/system/test_fleet_changes.py` expected exit code 0 for an address that still drained, which was this bug. They now pass `--wait 0`, and the first test requires exit code 1 before the move and 0 after it.

**Cost.** `apply` waits for new addresses, and times out while another shard drains them.
