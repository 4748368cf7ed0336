# K128: a shard bootstraps again after etcd has lost its data

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** After etcd was emptied, three members lost their disks. The shard was `protected` without `ftnat recover`, with every flow on another port.

**Cause.** Only keys that the agents did not write back recorded a bootstrap.

**Fix.** A new shard's placement has `awaits_bootstrap` until a member reports an epoch. The placement is written back, and one without the key, as all released ones are, never bootstraps. The keys under `bootstraps/` are no longer used.

**Tests.** `test_no_member_bootstraps_after_etcd_and_the_disks_have_lost_their_data` in `tests/system/test_fleet_agent.py`. It replaces the store's test of those keys.

**Cost.** A shard that loses all three disks and agents before the controller has seen its first epoch still bootstraps again.

**A regression,** found by an independent tester (a model) of this fix: the placement lost the key `may_bootstrap`, which 0.3.0 needs after a downgrade. It is written again, always as `false`.
