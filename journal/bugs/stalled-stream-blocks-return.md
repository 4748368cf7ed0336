# A stalled stream of the primary blocks a node's return

- **Found by** an independent tester (a model), area: a node's return, in the unreleased [parallel transfer](../parallel-transfer.md).
- **Symptom.** While one `bulk-stream` thread of the primary is stalled in its scan, a returning node's fetch neither ends nor fails, and the status blames that node.
- **Cause.** The stall detector watches only `BulkServer`, and the sender goes on with keepalives.
- **Fix.** [It was fixed later](stalled-threads-block-a-return.md).
- **Test.** `tests/known_bugs/stalled_stream_blocks_return`, now a regression test.
