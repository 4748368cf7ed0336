# A transmit ring that was never empty made the worker overwrite other packets

- **Found by** an independent tester (a model), area: connectors (`busy_transmit_ring_erases_received_frames`).
- **Symptom.** Beside a saturated uplink, a download on AF_XDP lost 2 to 4%. With NAT64, corrupted packets left.
- **Cause.** A completed frame kept its expiry time, and its descriptor stays in the ring. So `erase_expired_frames` erased buffers that held new frames.
- **Fix.** `reclaim_buffers` resets the expiry time.
- **Test.** `XdpSocketsTest.TheExpiryOfAFrameThatHasLeftDoesNotEraseItsReusedBuffer`.
- **Cost.** One store for each transmitted frame.
