# A gateway's clean stop does not hand over its addresses (open)

**Found by** an independent tester (a model), area `connectors`. Rank 3.

**Symptom.** SIGTERM to the owner of two gateways loses all packets of about 20 ms, as a crash does.

**Cause.** It neither withdraws nor drains, so the standby waits for 15 ms of silence.

**Fix.** None was tried.

**Test.** `gateway_stop_loses_packets` is expected to fail.
