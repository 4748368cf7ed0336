# A recovery from one node's state can exhaust a half-empty address

**Open. Found by** an independent tester (a model) of K8's fix, whose regression it is. Rank 2.

**Symptom.** After one crash without replication, an address with 448 subscribers refused 3,044 of 12,000 flows within their quota, with 15% of its ports bound. It refused none before that fix, or after a clean restart.

**Cause** (from reading). `choose_free_ports` gives each active subscriber a second block in the upper half, up to 90% of the address. The fix stays, since ports that are bound twice are worse.

**Test.** `lone_start_exhausts_address` is an expected failure. No fix has been tried.
