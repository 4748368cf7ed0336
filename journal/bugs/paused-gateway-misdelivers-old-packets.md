# A gateway that resumed from a pause delivered old packets to another subscriber

- **Found by** an independent tester (a model), area: connectors (`paused_gateway_misdelivers_old_packets`).
- **Symptom.** The next owner of a forward's port got datagrams for the last one, 4 to 6 s old.
- **Cause.** The gateway had no test for a stale queue. It also gave a pending train the time of its flush, which hid a stall after the receive from the node.
- **Fix.** It uses the workers' `StaleQueueDetector`, and counts `expired_frames`. A train carries the receive time of its oldest frame. See [the design](../stale-frames.md).
- **Test.** `GatewayQueueTest.DropsEveryFrameThatWaitedDuringAStall`, `GatewayQueueTest.APendingTrainKeepsTheTimeOfItsOldestFrame`.
- **Cost.** One clock reading for each burst. The protocol is unchanged: nodes use a datagram's time only as a lower bound of the gateway's clock.
