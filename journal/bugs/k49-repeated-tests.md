# K49: tests that failed and then passed

**Found** in CI and in [the time of CI](../ci-time.md). The tests with real processes, threads or clocks were repeated for 70 minutes on 20 CPUs, which builds and other tests kept at a load
average of 25 to over 200. CI gives each serial test CPUs of its own. For some minutes the whole host stalled for seconds at a time.

| Test | Passed | Failures |
| --- | --- | --- |
| `Promises` | 13 of 13 | |
| `System.bench_command`, `System.operations_under_load` | 14 of 14 each | |
| `System.broken_builds`, `System.default_settings` | 13 of 13, 15 of 15 | |
| `System.group_failures` | 13 of 15 | The generator fell behind: once before [its fix](generator-pauses-add-up.md), once in the host's stalls |
| `System.tunnel`, `scripts/test-real-clients` | 13 of 14, 17 of 18 | In the host's stalls |
| `System.faults` | 7 of 13 | Two in the host's stalls, three by the bound below, and one by nine lost packets outside the outages. Its false-alarm test always passed |
| `ColdReplicasKeepEveryConnectionThroughSwitchovers` | 16 of 16 | |
| `XdpPortTest.TheOwnerKeepsTheAddressesWhenEveryNodeIsWithdrawn` | 17 of 17 | |
| `TrafficRunTest.RetriesAtAFullQueueDoNotHoldTheScheduleBack` | 1 of 6, then 12 of 12 | [The generator](generator-pauses-add-up.md) |
| The other C++ tests of those layers | All but 2 of about 15,900 | In the host's stalls |

## Tests that were wrong

| Test | Cause | Fix |
| --- | --- | --- |
| `System.faults`, half-working links | It bounded a stall by the last loss plus the hold limit. With cold standbys, a false alarm half a second after the fault loses a few packets, though none was held for long | It adds the longest measured latency, up to the hold limit. The limit is still 1 s |
| `TrafficRunTest.TraceSendsEachFlowsPacketsAndBytes` | From reading: the keepalive sweep adds a packet for each direction that has one in flight | Long timeouts keep the sweep away from every slot |
| `System.operations_under_load` | From reading: nine scrapes each required `ftnat_protected 1`, which a false alarm clears | Each waits up to 3 s for it |

## The failures of `System.faults`

| Runs | Cause, from their output |
| --- | --- |
| Two, in 5 and 7 tests | The host's stalls: link threads were delayed for up to 848 ms, and the generator for up to 4.9 s |
| Three, by the stall bound | Losses until 458 to 582 ms after a fault of the primary's link. Three of the five elections came after 397 to 687 ms. The bound [now needs such an election](../loosened-checks.md#later-changes-of-system-tests), so the other two cases, both in one run, could fail again |
| One, by nine lost packets | They were sent 75 to 110 ms before a `lossy_link`, with `output_commit = "all"`. Probably a stall kept them waiting until that fault, which gets only the losses of 50 ms |

None showed a fault of the nodes.

## Not explained

- The original failures of `System.bench_command` and of simulator seed 895.
- A promise check once lost a last fragment. Eight runs with twelve times as many fragments did not repeat that.
- In the host's stalls, two groups had outages of up to 12 s and were never protected again. Their final probes reported three hairpins as broken. The probes may merely have been lost.
- One later run of `System.faults`, at a load average of 200, failed seven tests in the bench's own verdict, the false-alarm test among them. That file still needs CPUs of its own.

## Two leads, checked again

- **Never protected again.** Not repeated. Three real nodes under load had random subsets stopped with SIGSTOP for 20 ms to 4 s, in six rounds of 12 s. The group was `protected` within 1.0 s after each round,
  and kept all 29,795 connections. The traffic generator and the kernel kept running, unlike in a host's stall.
- **Packets of established connections that waited 207 ms on lossy peer links.** Not measured: the kernel had no `netem`, and the busy host alone caused gaps of 134 ms. By reasoning, a packet that needs the primary
  waits for the link's TCP connection, which recovers from a repeated loss only by its timeout of at least 200 ms, or by being replaced after 150 ms of silence.
