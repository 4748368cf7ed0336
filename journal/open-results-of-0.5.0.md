# Open results after the speed work, the upgrades and the automatic recovery

## Faults without a diagnosis

| Fault | Evidence |
| --- | --- |
| After a short warm-up, a crash's median outage is above that of 0.4.0 | [Idle cores](idle-cores.md) |
| One catch-up at the reference load took 20.6 s | The others took 5.5 to 9.9 s |
| A routed group changed a MED four times in 75 s without a fault | Beside four other labs. Ten quiet minutes have not run since the survivors' wait was shortened |
| A node that restarts under a running FRR is `protected` while the routers have none of its routes | Seen once with NAT64's test fixture, whose route copier had failed |
| An uncertain listing had one release that the collector lacked | Seen once, before the export's reply was repaired |

## Failed, and passed later without a fix

| Test | Circumstances |
| --- | --- |
| `tests/system/measure_connection_records.py` at a small scale | One of six runs lost 64 packets outside its outage |
| Three simulator seeds that reported P1 | They pass with the checker's version from each record, but their schedules may have changed |

The tests of `.ci/run` that were listed here have [their own entry](flaky-tests-of-0.5.0.md).

## Seed 21778 is a false report of P1

At 9dab8247 it reported that a RST "left ahead of the change that it needs". The checker's last version of that row, in the committed batch 390, has `kWasReset`, which only a RST sets, and no longer `kReset`.
So the RST's change was committed, and another segment undid it in the same step of a worker. `ObservedHost` compared the rows once for each step, and never saw the version in between.
The checker now also compares them before each record (`tests/simulation/observed_records.cpp`). Seeds 9000010001034 and 9000010001077 gave false reports of P3 before that, and pass with the same schedule.

## Stops of over a second

Three of about 50,000 new seeds failed because a node had not stopped after 1 s. In two, the primary was handing over to a cold standby whose replay takes 570 ms, for which the product allows 6 s. In the third, a replica
waited for a peer's fetch, for which it allows 20 s, and then for its held frames. The limit of the check is unchanged, and no run has shown that the last two would have ended.

Two other seeds were faults of the checkers. One required a policy that the primary had logged by itself before it confirmed a reload. The other required a batch that only a replaced machine's disk had.

## The default of `busy_poll_us`

It is 0, and on a quiet Zen 3 virtual machine that meets neither the CPU targets nor the latency target ([idle cores](idle-cores.md)). It also refused 6,448 connections at 700,000 a second, where 200 refused none.
The links now [poll under a busy log](idle-cores.md#polling-under-a-busy-log), which meets the latency target.

## Checks to repair or review

- The simulator's mapping schedule does not check P3 for the dynamic ports of an endpoint that may have a static mapping.
  [The review](replaced-checks-0.5.0.md#the-changes-since-3a8e7bf2) has the rest.
- The property tests of `tests/conformance` have no forwards, deterministic pools, GRE, ESP or PCP.
- The simulator does not defer new connections under a backlog, and no test covers the replay threads on `worker_cpus`.
- Nothing bounds the link thread's CPU time under a busy log.
