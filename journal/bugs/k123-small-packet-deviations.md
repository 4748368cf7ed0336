# K123: small deviations of the packet path

**Found by** an independent tester (a model), area `packets`. The second row was a lead from reading. All cases of the tester's script pass.

| Symptom | Cause | Fix | Test in `Tcp` |
| --- | --- | --- | --- |
| A half-closed connection ended after `tcp_transitory` | A duplicate SYN after a FIN restarted the handshake | With the same ISN it only erases the FIN | `ADuplicateSynDoesNotEndAHalfClosedConnection` |
| A half-closed connection ended after `tcp_closed` | A reopening from the outside within 64 KiB of the old ISN kept the old FIN | Only the same ISN keeps it | `ANewConnectionWithANearbyIsnDoesNotInheritTheRemoteFin` |
| A SYN passed, and its SYN-ACK was `tcp_no_state` | The closed row expired in between | A SYN to a static mapping refreshes it. One to a dynamic mapping still does not, or remote hosts could keep that mapping | `ASynToAStaticMappingKeepsItsClosedRowForTheAnswer` |
| One SYN every 65.536 s became `tcp_syn_rate` | The budget's period wraps | A SYN that refreshes the row first refunds one handshake | `HandshakesAtTheWrapOfTheBudgetsPeriodDoNotAddUp` |
| Packets left for link-local addresses, and with an exemption for multicast ones | The exemption skipped the check | `is_valid_destination` | `NoExemptionAdmitsAReservedDestination` |
| Generated errors had class CS6 | RFC 1812 instead of RFC 5508 section 7.7 | The class is copied | Every test that compares an error |

Early evictions of fragments ended with [K11](k11-fragment-misdelivery.md).
