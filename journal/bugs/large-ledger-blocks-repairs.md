# One large pool stopped every shard's repairs

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** After `apply` of 55,000 separate addresses, a lost member of another shard was not replaced.
- **Cause.** The ledger has each prefix twice, and shares a request with the placement. etcd refuses one above 1.5 MiB.
- **Fix.** `check` and `apply` refuse a file whose whole state would exceed one request, draining addresses included. For a file that is already stored, the controller omits a claim that does not fit, and the status says so. Two requests for a write-back were not chosen: an agent without a copy could act on half of it.
- **Test.** `FleetFile.RejectsAFileWhoseStateExceedsOneRequestOfEtcd`, `AddressPlannerTest.AddsNoClaimThatWouldMakeEtcdRefuseThePlan`.
- **Cost.** A fleet has about 28,000 external prefixes at most. Up to 45,000 ran before, but could not be written back to an empty etcd.
