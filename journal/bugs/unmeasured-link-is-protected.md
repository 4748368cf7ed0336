# A link that no IPv4 probe measured was protected

- **Found by** a model, area: network, from the manual's page on probes (K55).
- **Symptom.** Without probe addresses, behind a switch that filters protocol 253, a fault of IPv4 alone kept its traffic while the group was `protected`.
- **Cause.** The nodes then probe each other with an EtherType of their own, and counted that as a measurement.
- **Fix, partial.** Such a link is impaired, and the status names the two remedies. The measurement is still published, so its other faults still move the traffic.
- **Test.** `SegmentNodes.ForwardWithoutIpv4BetweenTheNodesAndAreProtectedOnlyWithProbeAddresses`. It required `protected` before, which was the bug; its checks of the traffic are unchanged.
- **Cost.** Such a network must pass protocol 253 or set `probe_addresses` before the upgrade. Until then it is not `protected`, and as with any impairment of all nodes, a primary with a stalled service thread keeps its role.
- **Still open.** A lone gateway's side that has no answering router. It has nothing to probe and no setting would help, so reporting it would end that group's protection for good, and with it every rolling restart. Without probe addresses, a fault between only the owner and the router still looks like the router's own. `tests/known_bugs/lone_gateways_faulty_link_is_protected` is the first one's expected failure.
