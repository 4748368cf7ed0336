# Open results after the speed work, the upgrades and the automatic recovery

## Faults without a diagnosis

| Fault | Evidence |
| --- | --- |
| The p99.9 of established packets is 10 to 29 ms in `crashes.toml` | [Every variant had it](takeover-and-restart.md#the-outage-which-is-still-missed). The longer outage after a short warm-up was [a sleeping dispatcher](takeover-and-restart.md#the-first-sync-after-an-election), and is fixed |
| One catch-up at the reference load took 20.6 s | The others took 5.5 to 9.9 s |
| A routed group changed a MED four times in 75 s without a fault, and 26 times in ten minutes | Both ran beside other tests, with stalls of up to 12.5 ms. [The targets](targets-of-0.5.0.md#real-networks) have the latest run |
| A node that restarts under a running FRR is `protected` while the routers have none of its routes | Seen once with NAT64's test fixture, whose route copier had failed |
| An uncertain listing had one release that the collector lacked | Seen once, before the export's reply was repaired |

## Failed, and passed later without a fix

[The targets](targets-of-0.5.0.md#failures-that-passed-later-without-a-fix) list them all, by whether their cause is known.

## Seed 21778 is a false report of P1

At 9dab8247 it reported that a RST "left ahead of the change that it needs". The checker's last version of that row, in the committed batch 390, has `kWasReset`, which only a RST sets, and no longer `kReset`.
So the RST's change was committed, and another segment undid it in the same step of a worker. `ObservedHost` compared the rows once for each step, and never saw the version in between.
The checker now also compares them before each record (`tests/simulation/observed_records.cpp`). Seeds 9000010001034 and 9000010001077 gave false reports of P3 before that, and pass with the same schedule.

## Stops of over a second

Three of about 50,000 new seeds failed because a node had not stopped after 1 s. In two, the primary was handing over to a cold standby whose replay takes 570 ms, for which the product allows 6 s. In the third, a replica
waited for a peer's fetch, for which it allows 20 s, and then for its held frames. [Such stops end](seeds-of-0.5.0.md#before-that-run). The check [now omits those two waits](replaced-checks-0.5.0.md#the-changes-since-08320be3) from its second, and bounds each.

Two other seeds were faults of the checkers. One required a policy that the primary had logged by itself before it confirmed a reload. The other required a batch that only a replaced machine's disk had.

## The default of `busy_poll_us`

It is 0, and on a quiet Zen 3 virtual machine that meets neither the CPU targets nor the latency target ([idle cores](idle-cores.md)). It also refused 6,448 connections at 700,000 a second, where 200 refused none.
The links now [poll under a busy log](idle-cores.md#polling-under-a-busy-log), which meets the latency target.

## Checks to repair or review

- The simulator checks the dynamic ports of an endpoint that may have a static mapping against other bindings, but not against each other.
  [The review](replaced-checks-0.5.0.md) has the rest.
- [Two simulator seeds fail](seeds-of-0.5.0.md). One checker misses a replaced machine's stale disk, and another expects a hairpin to a retired address.
- Nothing requires PCP's epoch to restart after a slow recovery.
- The simulator does not defer new connections under a backlog, and no test covers the replay threads on `worker_cpus`.
- Nothing bounds the link thread's CPU time under a busy log.
