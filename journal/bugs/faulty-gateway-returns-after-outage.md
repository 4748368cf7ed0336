# After a router's outage, a gateway with a known IPv4 fault had the traffic

**Found by** an independent tester (a model), area `links`.

**Symptom.** The standby lost 15% of its IPv4 packets, and was impaired. After an outage of 2 s of the router's link it had the addresses, and all flows lost that share for 5.5 to 8.7 s.

**Cause.** The standby's blame lasted only while the owner's reflected probes were lossless. The outage failed those, so the owner took the blame and the standby was healthy again.
Its own reflected probes were not calibrated, so their losses first counted as a router's limit.

**Fix.** The blame lasts until the path works, the gateway's own reflected probes are lossless, or the peer reports a fault while the router answers this gateway (`FaultLatch`). Its heartbeats carry the verdict, so the owner ignores that path.

**Tests.** `FaultLatchTest`, and `tests/known_bugs/run faulty_gateway_returns_after_outage`, which must pass. It lost packets for 6.7 s before the fix, and loses none now.

**Cost and limits.** If the standby is repaired just as the owner's link fails, the move takes 1.7 s instead of 1.3 s. After an outage of over 3 s both have withdrawn, and the faulty one can have the traffic until the router answers the other, within a second.
