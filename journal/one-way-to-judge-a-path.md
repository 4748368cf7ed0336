# One way to judge a path

## Problem

Ten classes with 1,737 lines guessed which end of a path was faulty. They mixed sockets and the real clock with their decisions, so only scripts with
network namespaces tested them, and CI ran none of those. Eight cases still gave a wrong answer. Their common cause: a standby has no address, so
it cannot measure its own link, and each class inferred that measurement in another way.

## Design

| Part | Job |
| --- | --- |
| `PathMeter` | Numbered probes, and the loss and delay of the last second |
| `RouterPath` | Two meters to one router: forwarded probes and echo requests. The one with less loss counts |
| `PathJudge` | Compares the published measurements. The only place that demotes |
| `LinkEstimator` | For a link without a probe address or a router: the measurement from the paths between peers |

`tests/paths` drives the real attachment, probers and judge on simulated switches.

## Options

**Which probe goes to a router.**

| Option | Result |
| --- | --- |
| Echo requests alone | A router's limit on ICMP then looks like a loss on every link. It cancels out in the comparison, but the group is never protected |
| Forwarded probes alone | Three of the eight cases have a router that filters them. With the echo meter removed, 11 simulated tests fail |
| Both, and the better counts | Chosen. It needs no calibration, since both pass the same link |

"Better" is an upper bound, (lost + 8) / (sent + 8). With a plain ratio the slow echo meter, which sees 4 losses a second at 5%, would hide a loss that the fast one has found.

**Files without a probe address.** Reporting them all as unmeasured would have been the least code, but every file of 0.4.0 would have lost its protection and its
failover on link faults. So peers still probe each other in that case. The eight scripts pass without addresses too.
The limits that remain are in `docs/deployment.md`. A switch that passes no IPv4 between such nodes is one: 0.4.0 fell back to other frames and called the
group protected. `two_nodes_blame_ip_filter` therefore needs probe addresses now.

**A single gateway with on-link subscribers.** It has neither a router nor a peer on the inside, and no setting could give it one. The first version reported that
link as unmeasured, so a documented layout was never protected, and its alert could show nothing else. It is now the one exception, with a warning in the log.

**ARP without an address.** A link-local sender avoids `0.0.0.0` behind Linux routers. Letting the owner use it too would have saved one steering frame a
second, but in the simulation a router that began to ignore such senders then stopped all traffic. So only nodes without a claim rely on it.

**The virtual MAC.** One for each claim, for the on-link pool only. The group's own addresses keep the interface's MAC address, since they are at most three, and
a pool that is routed then needs nothing new from the switch. Behind a limit of 100 ARP frames a second, the takeover of 256 addresses fell from 8 s to 81 ms.
The first version let every node accept the virtual MACs. An independent tester (a model) flushed the bridge's table and counted 1,190 duplicates, so a node now needs the claim.

## What failed

| First version | What showed it | Change |
| --- | --- | --- |
| A strictly fixed rate | Routed, cold, throttled to half of the load: 1,714 and 1,788 ms in one run of the table, and 360 to 560 ms in 38 repetitions. The probes made the queue grow 2.3 s a second, and the BGP update arrived 200 ms before the old primary stopped forwarding. That the update was late in the two slow runs is inferred, not seen | Five of seven full-size probes are left out while there is a queue of 15 ms |
| The delay as the least of two samples of three answers | On a throttled link the echo meter said 24 ms at a real 200 ms, and was chosen as the better one | A sliding window, and the choice by loss alone |
| A demotion after 50 ms in every case | With all links congested, an address moved at the start or the end of the congestion in 2 of 20 to 4 of 12 seeds | 600 ms, if the better path has or has just had losses or a queue: 1 of 30 seeds |
| An owner's intact router path blames the peer at once | The owner's own fault showed on the peer path first, so the healthy standby was held down: 1.3 s | That needs 300 ms and seven expected losses, and a later verdict on the owner refutes it |
| "Best path" for nodes behind an impaired trunk | Two nodes on the far switch had an intact path to each other | A path to a node that reaches the router takes precedence |
| Only the owner knew that the router limits all probes | An independent tester (a model): without probe addresses, each new owner took that limit and its path to the faulty node for its own fault, and the traffic circled | The nodes share that verdict |
| That verdict needed 1.5 s with one owner and intact links | The traffic still circled if the link failed sooner: see [the independent test](independent-test-of-the-networks.md) | The router also counts as faulty once its path has failed for all three nodes |
| The hand-over only to an unimpaired replica | With cold standbys, a fault that all shared on one side hid the primary's fault on the other | The judge names the better peers |

## Costs and what is left

These are the costs of the fixed rate. [Probes that yield](probes-that-yield.md) removed those of the load, congestion, the MTU, a router's limit and the dead gateway below.

- The probes take 5.3 Mbit/s of a link instead of 3.6, and up to 11.7 without probe addresses. Peer probes at half the rate would miss the second for a loss of 5% in
  about 1 of 20 cases, by the Poisson distribution.
- Without probe addresses, congestion of all three links at 15 Mbit/s moves an address in 13 of 30 seeds. The owner's path to the router passes one full queue, and a path between peers two.
- Without probe addresses and without the switch filter, claims that wait in a throttled transmit queue take the traffic back for some milliseconds when they arrive.
  That put the last loss after 1 s in 6 of 108 simulated runs of that fault.
- A low MTU takes about 310 ms instead of 230, because of the confirmation.
- Behind a routed link's router that returns no forwarded probe and limits echo requests, 0.4.0 slowed its requests down and stayed protected. Now all nodes show the same loss, so
  the group is not protected, and only a gross fault stands out from it.
- Two runs of the table had tunnel cases with lost or late packets until their end, or before the fault, while other groups saturated the same four vCPUs. With two cases at a time all 22 passed.

## Tests

Each of these changes makes the tests of its cases fail: ranking gateways by epoch, `0.0.0.0` as the only sender, no virtual MAC, no echo meter, and no router path.

| Script, now deleted | Test in `tests/paths` |
| --- | --- |
| `owner_fault_without_reflection`, `gateway_fault_without_reflection` | `TheOwnersFault...` and `TheStandbysFault...BehindARouterThatForwardsNoProbe` |
| `lone_owner_hides_ip_fault` | `AFaultThatBeganWhileTheStandbyWasDownMovesTheTrafficAtItsStart` |
| `small_reflection_returns_traffic` | `TheTrafficStaysAwayBehindARouterThatForwardsOnlySmallProbes` |
| `new_owner_finds_own_fault_late` | `AStandbyWithANewFaultReturnsTheAddressesAfterTheOwnersPause` |
| `election_moves_traffic_to_faulty_gateway` | `AnElectionMovesNoTrafficToAStandbyWhoseFaultIsUndecided` |
| `standby_needs_probe_answer` | `TheStandbyTakesOverBehindRoutersThatIgnoreArpProbes` |
| `arp_probes_block_router_address` | `ARouterWithConflictDetectionGetsItsAddressAfterARestart` |
| `low_arp_limit_delays_pool_claims`, `arp_limit_drops_pool_claims` | `ATakeoverNeedsNoArpFrameForItsAddresses`, `ItsAddressesAreAnnouncedTwiceAndNotAtATakeover` |
| `faulty_gateway_returns_after_outage` | `AKnownFaultyStandbyGetsNoTrafficAfterAnOutageOfTheRouter` |
| `isolated_gateway_takes_addresses`, `router_outage_ends_isolation` | The two `OneThatReceivesNothing...` |
| `lone_gateway_link_is_not_probed`, `lone_gateway_status_is_late` | `ReportsEachFaultWithinASecondAndItsRepairWithinThree` |
| `lone_gateway_needs_probe_answer` | `OneServesAloneBehindRoutersThatIgnoreAllSendersOutsideTheirSubnets` |
| `lossy_standby_gateway_takes_addresses` | `AStandbyThatLosesMostFramesTakesNoAddresses` |
| `owner_fault_after_standby_start` | `AFaultJustAfterTheStandbysStartMovesTheTraffic` |
| `policed_arp_blames_owner` | `ARoutersLimitsOnArpAndOnProbesDoNotBlameTheOwner` |
| `restarted_gateway_keeps_faulty_port` | `ARestartedGatewayThatSendsNoIpv4DoesNotKeepTheAddresses` |
| `router_limit_degrades_lone_gateway` | `IsProtectedBehindARouterThatLimitsForwardedProbes` |
| `two_nodes_blame_ip_filter` | `ForwardWithoutIpv4BetweenTheNodesAndAreProtectedOnlyWithProbeAddresses` |

## A gateway that yields to a dead one

`XdpPortTest.AReplayedHeartbeatDoesNotKeepADeadNodesAddress` failed in 19 of 65 runs on a loaded host, and in 0 of 32 with 0.4.0. Its nodes count as gateways, and the survivor measured a
faulty link 400 ms after the other's death. Such a gateway waits until the silent one is absent, so it gave up its claim for 100 ms, and the test's single ARP request fell into that gap.
The gap remains: keeping the claim would let a gateway that receives nothing hold the traffic. The test now repeats its request until it is answered, and then
requires that no other node answers. That also ended its measurement of stalls.

The same tests gave their interfaces random MAC addresses, of which 3 in 16,384 start like the group's own. They are now fixed.
