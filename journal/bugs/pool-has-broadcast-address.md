# An on-link pool can have the outside subnet's broadcast address

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** `check-config` and `reload` accept a pool that ends with the outside subnet. With eight addresses, 4 or 5 of 32 subscribers get the broadcast address and cannot connect, while the group is `protected`.

**Cause.** `check_on_link_pool` refuses only the address of `gateway`. The router forwards nothing from the broadcast address.

**Fix.** Such a file is refused. That costs an upgrade step.

**Test.** `Config.RefusesWhatNoNodeCouldStartWith` and `pool_has_broadcast_address` fail without the fix.
