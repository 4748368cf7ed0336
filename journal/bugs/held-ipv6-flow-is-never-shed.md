# A held IPv6 flow was never shed

- **Found by** a model, area: limits. Script: `open-limits/held_ipv6_flow_is_never_shed`.
- **Symptom.** An IPv6 flow with one fragment in 2,000 packets filled the hold queue. The others lost 38 to 77% of their new connections.
- **Cause.** The shedder looked for held frames under another hash than the packet path's. It also compared an IPv6 length with the IPv4 MTU.
- **Fix.** It uses the packet path's verdict and hash. See [the design](../shedder-asks-the-packet-path.md).
- **Test.** `Ipv6LoadShedding.SteadyPacketsBehindAFewFragmentedOnesFillTheHoldQueue`.
- **Cost.** A verdict for each packet of a heavy source, while the hold queue is the limit.
