# Checks that can fail, on a host that stalls

## The problem

Tests with real processes asserted deadlines and zero loss, and failed on a contended host. [The first remedy](ci-on-a-contended-host.md) measured each thread's waits for a CPU and
deducted them. With a slow `lease_ms`, that passed a real outage of 1.4 s on shared CPUs and one of 7.9 s beside 16 busy loops: the waits of some thread cover almost all of the time.
It also made the tests run one after another, and CI took 36 minutes.

| Option | Result |
| --- | --- |
| Deduct less | Tried twice ([loosened-checks.md](loosened-checks.md#changes-for-a-contended-host)). Each rule either excused a real fault or failed at random |
| Repeat a failed test | It hides every bug that depends on timing |
| Raw worst cases in CI | They fail whenever the hypervisor stalls a CPU for 200 ms |
| **Split by kind of claim** | Chosen: [docs/testing.md](../docs/internals/testing.md) |

## The medians

Medians on six shared CPUs, four tests at a time, at a load average of 10 to 40 on 32 CPUs:

| Port | Crash: `loss_ms` | Crash: delay (ms) | Switchover: lost, delay (ms) | `lease_ms = 300`: `loss_ms` | `delay_promotion`: crash's `loss_ms`, both delays | `drop_held_at_slow_takeover`: lost |
| --- | --- | --- | --- | --- | --- | --- |
| Ring | 4.0 | 6.4 | 0, 3.6 | 223 | 4.5; 208, 556 | 55 |
| Tunnel | 1.0 | 2.3 | 0, 2.5 | 223 | 6.3; 219, 565 | 141 |
| AF_XDP | 0 | 10.6 | 0, 4.1 | 301 | 4.7; 206, 273 | 13 |

A slow promotion loses nothing, so only the bound on the delay sees it. The bench's time series has no latency of first packets alone; the check uses that of the slowest packet of any kind, which is no lower.

Wrong guesses:

- `drop_held_at_takeover` was the first control of a switchover's loss. On AF_XDP, four of five switchovers had no held packet, and its median was 0. The control now also delays the promotion by 20 ms.
- `lease_ms = 200` gave 149 ms on the ring, but 93 to 140 ms on AF_XDP, which is too near the bound of 100 for a control.
- The bound on the delay was 100 ms, the control's promotion 200 ms (as in the table), and AF_XDP's figure the maximum over the whole fault. With real-time threads that took each CPU
  for up to 150 ms, 15% of the time, that median reached 102 ms. It now covers only the packets sent around the election, the bound is 150 ms, and the control takes 250.
- A promotion that takes 200 ms costs a switchover on the ring over 550 ms. The cause was not traced.

## Each replaced check

*Quiet* means that the same assertion runs in `.ci/full`, raw and with no deduction. *Median loss* is `get_median_loss_count(report) == 0`; its control is the mutant `drop_packets`.
*Medians* are those above. The simulator's bounds are those of `ServiceChecker`, and were there before.

| Old check in CI | In CI now | Quiet |
| --- | --- | --- |
| Every bench run: `outage`, less the waits | The medians; the simulator's bound for each kind of fault | Yes |
| Every bench run: `loss`, `refusal` and `generator`, unless waits explained them | Median loss in the tests of faults, fragments, the tunnel, the report and operations; the simulator loses packets only at a faulty node | Yes |
| Every bench run: `resumption` | The final probe completes, and every connection passes it | Yes |
| Every bench run: `snapshot_fetch` | The simulator fails any fetch without a cause. The tests of false alarms, a flood and an overload still require 0 | Yes |
| Every bench run: `faults` | The same, but a switchover may be refused because its target lags. In the medians it then counts as the slowest | Yes |
| Counts lost in a crash: 3 ms plus the waits | One read lease for each crash. Still exact without a crash or with `"all"`, and never too many. The simulator allows 2 ms and four delays | 3 ms |
| `test_faults.py`: what each fault may lose, and the stall of a half-working link | The simulator's `SingleFaults` and `HalfWorkingLinkTest` | Yes. Only an election now excuses a replica's traffic |
| `test_faults.py`: at most two faults miss the primary, none in every mode; a partition causes an election | Over half hit it; a kill causes an election | Yes |
| False alarms lose nothing | Median loss; the simulator's faults of up to 200 ms | Yes |
| A hot replica without traffic fails without loss | The simulator (`is_forwarder`) | Yes |
| `wait_for_disk` with a full disk loses nothing | Median loss over the fault's first 900 ms; `DurabilityTest` | Yes |
| A flood costs established connections nothing; 30,000 of 40,000 scan packets are counted | No violation; 10,000 | Yes |
| `lost_at_survivors == 0` with the default settings and in the report's test | The simulator | Yes |
| Operations under load lose nothing, and keep the protection | Median loss; `Operations.ListingReloadAndScrapeLoseNoPacket` is unchanged | Yes. Only an election excuses a lack of protection |
| `drop_packets` loses 0.7 to 1.3% | At least 0.7% | Yes |
| The tunnel's switchover loses nothing | The medians | Yes |
| `Promises`: no outage over 1 s | 30 s. The corrupted records still fail at 1 s | Yes |
| Clients: no gap of 1 s between echo replies; a takeover in 2 s; iperf3 resumes in 1 s; every wait of 20 s | Each event happens; the medians on AF_XDP | Yes |
| Clients: two switchovers lose nothing | The median of nine | Yes |
| Clients: new flows pass within 0.8 s on a half-working peer link | They pass while the fault lasts; `HalfWorkingLinkTest` | Yes |
| Clients: a switchover is repeated only after a stall | After any refusal for lag | Never |
| The fence: the primary pauses, and its successor keeps the role and the address, unless there was a stall | Rounds repeat until one has all three. Each round checks the fence | In the first round |
| A cut replica has no address after 0.5 s, less the stalls | None after its read lease | None at all |
| C++: `wait_until` with 30 or 60 s, less the waits | 120 s, raw. These only detect a hang | |
| `ASlowReloadEnds`: epochs of 1 s, less the waits | 1 s raw; 4 s under TSan | |
| A link stall of half a timeout causes no takeover | In two of three stalls; the simulator's pauses | |
| The fleet's deadlines, less the stalls | `tests/fleet/agent_test.cpp`, in simulated time | Yes |

The suites of `test_faults.py` now sync to the real disk, not to a tmpfs.

**What CI no longer sees:** a rare loss or a slow recovery that is in real sockets or threads only, after a fault other than a crash or a switchover; and counts that real processes lose only in a crash, below one read lease. `.ci/full` sees both.

Two measurements of stalls remain, and neither changes a limit on time. The promise check does not judge a loss beside a frame that the record itself shows to be 400 ms late. `XdpPortTest` repeats an ARP request if the answering thread had no CPU.

## Instructions

At 0.4.0's packet path, a steady packet takes 515 instructions, a connection's life 14,179 on the primary and 8,083 in replay. A second run differed by one instruction in replay. The warm-up runs without instrumentation.
The tolerance of 10% would have caught the step from 118 to 148 ns if that was in instructions.
