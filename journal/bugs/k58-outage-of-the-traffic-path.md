# K58: an outage of the gateway counts as idle time

**Found by** an independent tester (a model), area `core`, after [the first fix](k58-outage-counts-as-idle-time.md).

**Symptom.** The only gateway was down for longer than a timeout. All 1,021 active flows broke or got another port.

**Cause.** Each released batch extended the group clock, also while no node had a traffic path.

**Fix.** A primary with a path fault extends the clock only while some node shows traffic. It hands over to any peer that could forward, so its fault is the group's.
The probes alone are not enough: with a segment's `gateway` dead, on-link traffic goes on, and its connections must still expire.

If only one side fails and a node goes on translating the other's packets, the clock runs. Those packets refresh their connections as usual.

The first version also stopped the work that frees rows and blocks, so a shard without a gateway never retired an unused address, and `test_keys_written_by_a_release_open`
failed. The clock now runs while the table is empty, and for 4 s after a reload or `--end`. Otherwise a block's quarantine waits for the path's return.

**Tests.** `OutageTest.NoNodeHasATrafficPath` and `AReloadWithoutATrafficPathLetsTheClockRun`.

**Cost.** None while the primary has a path.
