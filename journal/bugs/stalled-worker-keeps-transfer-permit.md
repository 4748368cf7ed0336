# A stalled worker keeps its machine's permit to fetch

- **Found by** an independent tester (a model), area: a node's return, in the unreleased [parallel transfer](../parallel-transfer.md).
- **Symptom.** While a worker of one shard's member is stalled, another shard's crashed member on that machine was still not protected after 45 s.
- **Cause.** The fetcher takes the permit before it pauses the workers, and the permit expires only from its first byte on.
- **Fix.** [It was fixed later](stalled-threads-block-a-return.md).
- **Test.** `tests/known_bugs/stalled_worker_keeps_transfer_permit`, now a regression test.
