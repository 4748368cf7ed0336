# With a large pool, an outside router's return loses outbound packets

- **Found by** an independent tester (a model), area: routed attachment.
- **Symptom.** With 16,384 prefixes, BIRD restarts on one of two outside routers. Its fence then drops the nodes' packets for 1.9 and 2.4 s (0.5.0: 0.4 and 1.0 s). With 8,192 prefixes the return lost none.
  The clean stop of that BIRD also interrupts inbound flows for 0.6 to 1.4 s.
- **Cause.** `kNewGatewayDelayNs` is 1.5 s whatever the pool, but the router must first learn three nodes' prefixes.
- **Suggested fix** (untested). Add 0.6 ms for each announced prefix.
- **Test.** `tests/known_bugs/large_pool_router_return_loses_packets`, an expected failure.
- **Open.**
