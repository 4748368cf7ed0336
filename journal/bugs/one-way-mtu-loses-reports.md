# A node gave up its reports, and then counted as having reported

- **Found by** a model, in the release's check of the promises: `one_way_mtu_loses_reports`. Rank 1 with default settings, while room is short.
- **Symptom.** A replica's link dropped the large packets that it sent, for 9 s. 2,330 of 2,440 connections whose challenge ACK it had emitted then ended.
- **Cause.** `SegmentVerifier` erased a report after ten sends in 3 s, without an acknowledgment. The stalled peer connection was later reset with those bytes. Once the node was on time again, the primary took it to have reported, and ended the pins.
  The limit dated from when a new primary did not know the time of a RST. Rows have that now.
- **Fix.** A report is kept until it is acknowledged or its row is no longer reset. The limit applies to each generation, and a new one repeats the report at once.
- **Test.** `WorkerTest.AReportIsKeptUntilItIsAcknowledged`, which failed first. A simulator test with stalled streams passed without the fix, and was dropped. The script ended 0 of 3,322 and 0 of 1,285, and none with `--loss 50`.
