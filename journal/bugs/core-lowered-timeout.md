# A lowered timeout does not apply at the next refresh

**Found by** an independent tester (a model), area `core`.

**Symptom.** A reload lowered `udp` and `tcp_established` to 2 s. Existing connections sent for 3 s more and were then idle for 6 s. Inbound packets still
passed, and `connections` showed 328 s and 8,360 s to go.

**Cause.** A refresh tested only for a deadline that is too near. The existing test let the old deadline come near first.

**Fix.** A refresh also restarts the timer if the deadline is over 1.125 timeouts and 100 ms away. The packet stays steady and causes a hint. Making it wait for the
primary would hold a packet of every active connection at once, and so turn the reload into an overload. A hint is lost in a takeover, or beyond 512,000 a second on one worker;
the entry then keeps its later deadline until its next packet.

The first version missed 30% of the flows of a burst, as another independent tester (a model) found: flows that shared one of 256 hash buckets suppressed each other's hints.

**Tests.** `PoolReload.ALoweredTimeoutAppliesAtTheNextRefresh` and `ALoweredTimeoutAppliesToEveryFlowOfOneMillisecond`.

**Cost.** One more comparison for each steady packet, and one record for each active connection after such a reload.
