# K44: a replica's crash loses packets

**Found by** the project's [promise check](../promise-check.md).

**Symptom.** With `steering = "primary"`, a node restarted and got the role back. A replica's crash then lost 15 to 130 packets, in 3 of 20 rounds.

**Cause.** The new primary was `recovering` for 500 ms after its start, so a healthy replica kept the traffic.

**Fix.** That period ends when a node is promoted while both peers are healthy, as in a switchover. A replica still gets the traffic for 500 ms after the primary has been late, and its crash then loses the packets
that are at it, as any forwarding node's does.

**Test.** `MemberTest.ASwitchoverTargetThatHasJustRestartedTakesTheTraffic` fails without the fix.

**Still open.** On an overloaded host, `replica_crash_loses_packets` then lost packets in 2 of 20 rounds, probably after the primary had been late. In 30 more rounds, which also printed
the health before each crash, the primary was always healthy and nothing was lost.
