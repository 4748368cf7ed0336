# K124: an election undoes a confirmed `apply`

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** A replica's machine lost etcd, `apply` added a deny rule and exited with 0, and that replica won an election. 20 of 20 denied connections then passed.

**Cause.** A new primary's agent reloads its own file. Its only guard was "my last exchange with etcd succeeded", which stays true while a request hangs.

**Fix.** The replicated policy has a `SettingsVersion`, and `SettingsChange` refuses a lower one. It is the file's version and the count of that file's addresses
that the ledger has granted, since an agent with the same file and an older ledger would take the pool back. An agent reloads for a new version even if the settings
are equal: otherwise files A, B, A would leave B acceptable. `apply` chooses a version above the wall time, etcd's and every reported shard's, so it works after etcd
is restored or emptied, also with a slow clock. An operator's own `ftnat reload` has no version, and keeps the stored one.

**Tests.** `OperatorTaskTest.ReplicatesTheSettingsVersionAndRefusesAnOlderOne`, and `test_a_new_primary_refuses_the_file_before_the_one_in_force` in `tests/system/test_fleet_reports.py`.

**Cost.** Each `apply` now causes a policy batch in every shard, and so takes at least 500 ms. A policy with a version is 12 bytes longer.
