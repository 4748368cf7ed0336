# A gateway's clean stop lost packets like a crash

- **Found by** a model, area: network (K42, `gateway_stop_loses_packets`).
- **Symptom.** About 20 ms of packets were lost at SIGTERM.
- **Cause.** The gateway ended at once, and the other one waited for its heartbeats' timeout.
- **Fix.** If the group has several gateways, it withdraws, and forwards for the nodes' hold limit of 750 ms more.
- **Test.** `test_the_stop_of_the_gateway_that_has_the_addresses_loses_no_packet`.
- **Cost.** Such a stop takes 750 ms longer.
