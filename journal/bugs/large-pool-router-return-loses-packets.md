# With a large pool, an outside router's return loses outbound packets

- **Found by** an independent tester (a model), area: routed attachment.
- **Symptom.** With 16,384 prefixes, BIRD restarts on one of two outside routers. Its fence then drops the nodes' packets for 1.9 and 2.4 s (0.5.0: 0.4 and 1.0 s). With 8,192 prefixes the return lost none.
  The clean stop of that BIRD also interrupts inbound flows for 0.6 to 1.4 s.
- **Cause.** `kNewGatewayDelayNs` is 1.5 s whatever the pool, but the router must first learn three nodes' prefixes.
- **Fix.** On the outside, that delay grows by 0.6 ms for each announced prefix.
- **Test.** `KernelRoutesTest.ANewRouterGetsTimeToLearnALargePool`, and the script `large_pool_router_return_loses_packets`, which lost nothing in two returns at a load average of about 130.
- **Cost.** The other router carries all outbound traffic for that much longer: 10 s with 16,384 prefixes, and 39 s with 65,536. A route that has no other router uses the new one at once.
- **Not covered.** It remains a timer, which a slower router can outlast. The interruption at BIRD's clean stop is the routers' own convergence.
