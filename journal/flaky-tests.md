# Tests that failed at random

## Problem

After the election timeout went from 25 ms to about 2, each run of `.ci/run` failed one to three different tests. The real-time tests were
therefore repeated on eleven VMs of 8 cores, and each failure was traced.

## Causes

| Test | Cause | Fix |
| --- | --- | --- |
| `RecoverResumesAfterLossOfTwoNodes` | Product: each batch of a recovered tail became a policy batch, so the audit trail rewrote and synced a growing label about 200 times | The batch keeps its kind. The test went from 4-9 s to under 2 |
| `AGroupIsBootstrappedWithIt`, TSan | Product: a joining node compiled the snapshot's rules for longer than the sender's 2 s timeout, at every attempt | The compiled rules outlive an attempt, and ports are encoded in one call |
| `AReloadLosesNoPacketAndSurvivesACrash`, ASan | ASan's allocator returned the parsed file's memory, and stalled the link thread | `allocator_release_to_os_interval_ms=-1`. In 16 runs each, the longest stall went from 217 to 49 ms |
| `AReloadLosesNoPacketAndSurvivesACrash`, TSan | In 2 of 8 runs the primary stopped for over 700 ms, and in the others for 21 at most. The likely cause is that TSan resets the shadow memory of the parsed file; that is not confirmed | Under TSan only, each rule has 12 ports, not 80. Then 21 of 21 runs passed with no delay. The assertions are the same |
| `System.faults` | Ten groups of 0.85 cores each had six CPUs. Packets waited for over 50 ms, and a kill's first losses fell outside its outage | 16 CPUs, and at most eight groups. With two CPUs a group, 125 runs of the suite had no such loss |
| The same, "did not resume" | Jitter above the slow threshold extended an outage without any loss to the end of the period | The same 16 CPUs. Accepting 500 ms without a loss instead was weaker, and is reverted |
| The same, no election after a crash | A false alarm had moved the role first | The test reads `was_primary` |
| The same, one packet outside the outages | Bench: a packet in flight counted toward a fault only if later packets were slow too | It always does |
| `ColdReplicasKeepEveryConnectionThroughSwitchovers`, TSan | Product: four `overload` refusals. Inferred: the cold replica's replay for the switchover counted as an overload | Only a hot standby's replay does |
| `RollingRestartLosesNoPacket`, TSan | At each SIGTERM, TSan halted the node to symbolize a suppressed race in cpp-httplib | Under TSan, that test has no metrics server |
| `System.broken_builds` | The bench waited 0.5 s for protection, but one late batch degrades a group for 1 s | It waits 3 s |
| `System.group_failures`, overload | Product: with steps of 100 ms, the detector's ten samples took longer than the traffic stayed at one node | Slow steps need fewer samples |
| `System.Fleet` | A replaced primary need not ever hear of the later epoch | The test checks that it is isolated |
| `NameResolution` | A node with a host name listens on every address, but its port was checked on one | A range of its own |
| `VlanProberTest`, isolated ports | Product: a round's last VLANs were probed twice, since their replies followed its end. A random first round selected them | Replies are read before each probe, and the test covers every VLAN's turn at the same limit a second |
| `System.tunnel` | On busy CPUs the gateway's kill came 200 ms after the primary's, and lost the first packets that were held between the two outages | The test finds the gateway first |
| `XdpPortTest.TheOwnerKeepsTheAddressesWhenEveryNodeIsWithdrawn` | A link thread that is stalled for 100 ms answers no ARP by design, and the test asked once. With random stalls of single threads, 9 of 48 runs failed | An unanswered request is repeated if a link thread has waited 50 ms for a CPU. Repeating the whole check could have excused a double claim |

One test had passed only because of false alarms: it expected a takeover from a primary with a full disk, which the product no longer makes.

## Wrong guesses

- A lost packet beside one `malformed` drop suggested a ring buffer that was reused. The loss was 58 ms before a kill.
- A faster encoding and a longer timeout seemed to settle the bootstrap test. It then failed after 120 s, since the receiver was the slow side.
- The rolling restart's lost packets looked like a drain that was too short, or like idle reservations that delayed a replay. At three times CI's
  load, 11 of 30 runs failed; with a longer drain, 10 of 24; with the reservations paused after each election too, 5 of 15.

## Not fixed

With only one CPU for each group, replacing a primary whose link is lossy took 300 to 560 ms in half of the runs of `System.faults`, above its 250 ms.
