# The controller undid a test's switchover

**Found by** `.ci/run` at b039deb.

**Symptom.** `test_a_former_primary_keeps_its_routes_for_a_second` never saw its withdrawal.

**Cause.** The test was wrong. Its switchover put both primaries on one machine, and the controller switched back 0.6 s later, before the withdrawal was due.
The node was the primary again, so it rightly kept its routes.

**Fix.** The test raises `rebalance_delay_s` first. Its assertions are unchanged. Restarting that delay at each takeover was rejected, since false alarms in a large fleet would
then stop all rebalancing. The manual now says which changes the delay follows.
