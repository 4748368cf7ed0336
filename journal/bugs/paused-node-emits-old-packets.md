# A node that resumed from a pause emitted old packets

- **Found by** an independent tester (a model), area: connectors (`paused_node_emits_old_packets`).
- **Symptom.** With an on-link pool or on DPDK, over 700 datagrams left at least 3.8 s late, from another external port than their flow had.
- **Cause.** The worker took any burst of under 256 frames as proof that its stale queue was empty. Flooded frames, control frames and a held receiver lock shorten a burst too.
- **Fix.** `StaleQueueDetector` also requires `measure_backlog() == 0`, and DPDK's includes its rings. See [the design](../stale-frames.md).
- **Test.** `WorkerTest.ShortBurstsDoNotEndTheDiscardingOfAStaleQueue`, `DeviceSetTest.AnEmptyBurstReportsTheFramesBehindControlFrames`.
- **Cost.** One virtual call for each empty poll. Frames that arrive while the queue is being emptied are dropped too.
