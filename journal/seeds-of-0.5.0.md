# New simulator seeds for 0.5.0

At 3a25bb05, 104,200 new seeds ran, and **two failed**. Neither checker was changed afterwards, so both still fail.

## The run

Round *r* ran `simulate --seed FIRST --count 100` ten times, with O = 500000000 + 1000 *r* for *r* up to 97, and O = 600000000 + 1000 *r* for *r* up to 8.
The table counts the 1,042 runs that finished. Another 27 of the last rounds were interrupted, and had reported no failure.

| FIRST | Schedule | Seeds | Faults | Recoveries: requested, automatic | Failed |
| --- | --- | --- | --- | --- | --- |
| O, O + 100, ..., O + 400 | 0 to 4: single and overlapping faults, partitions, scripts, power losses | 52,800 | 570,310 | 8,673, 25,306 | 1 |
| O + 500, with `--ipv6` | The same | 10,500 | 113,451 | 1,770, 5,036 | 0 |
| 1000000000000 + O | Stale, copied and foreign disks | 10,500 | 39,485 | 18,576, not counted | 0 |
| 5000000000000 + O | Automatic recovery among cuts, reboots and one stale disk | 10,500 | 62,057 | 0, 13,983 | 0 |
| 9000000000000 + O, odd *r* | Starts with stalled fetches | 4,800 | 16,620 | 0, 0 | 0 |
| 10000000000000 + O | Upgrades and rollbacks between two format levels | 10,400 | 73,407 | 0, 0 | 0 |
| 45000000000000 + O, even *r* | Forwards, a deterministic pool, GRE and PCP | 4,700 | 23,499 | 5,945, 0 | 1 |

They had 389,650 epochs, 54,850 confirmed reloads and other operations, and 167 million emitted packets, in 113 simulated hours. One seed in seven has a node with other NAT rules.
The 12,660 seeds of schedule 0 inject single faults, and none of those caused a recovery.

### Seed 500088091: a port block is bound twice after three faults

1. Node 0 lags at batch 440.
2. Node 1 is replaced, but its old machine keeps running, with batch 204. The new one reaches batch 904.
3. Node 2 is replaced by an empty machine.
4. The peers accept a later incarnation of node 1's old machine, which supersedes the new one. That restarts with batch 889, and is not accepted.
5. Node 0, the old machine and the empty one recover automatically from batch 440. A block of the lost tail then goes to another subscriber.

The double binding is real. The recovery had one stale and one empty disk, for which `RecoveryChecker` allows any loss. But it counts only the disk of a node's newest machine, and so it required P3.
The manual's procedure powers the old machine off first. The quarantine for unknown ports did not prevent the binding; whether that is its limit on addresses over 30% full was not checked.

### Seed 45000500088054: a false report of P4

A deterministic pool was removed at 384 ms, and all nodes retired its address at 4,059 ms. At 5,159 ms the traffic model sent a packet to an endpoint that it remembered there, and expected a hairpin.
The address was no longer external, so the packet rightly left to the outside, with its source translated.

## Before that run

49,700 seeds from 200000000, 210000000, 220000000 and 230000000 ran in the same mix, at four earlier commits. One failed.

| Report | Cause | Result |
| --- | --- | --- |
| Seed 200002555 with `--ipv6`: the link thread spins | A joining node's log grew by over 4 MB/s, so it [polled](idle-cores.md#polling-under-a-busy-log) for 46 ms. The check was older than that polling | Its 1,000 steps count from the last 32 kB of log. A link thread that always polls still fails at once |
| Three earlier seeds: a node does not stop within 1 s | A stop waits for a cold successor and for a fetch | In three schedules the second omits both, up to the product's 6 and 20 s |
| Seed 210110, with a forced [lossy primary](lossy-primary-delays-a-replica.md) | Not traced: the forcing patch was not kept, and the order of events has changed | 8,100 such faults passed, in all directions and with the seeds' own share of stray packets |
| Seed 70061210: [uneven loss](seeds-of-0.4.0.md) | Unchanged | The seed no longer reaches it. Its scripted test still does |

The seeds of the three stops were not recorded, so cold replays were forced to 400-600 ms. Every stop ended. The longest that was seen took 2.3 s, of which 30 ms were outside the replays: the primary went back and forth between its two replicas.
The simulated replay frees no log until it ends, so a successor with a log of 85 kB stopped storing batches. With 1 MB more, no stop of 140 upgrade seeds took a second. That may also be why
`PathReportTest.ACommonFaultOfOneSideHidesNoFaultOfTheOther` once failed with 64 kB, which was not checked. Stops that waited for a fetch took up to 0.76 s, and `StateFetchTest.AStopEndsWithinASecondOfIt` scripts a longer one.

## The cost of a seed

These are single runs of 40 seeds from 120000000, side by side on a busy Xeon virtual machine. All three printed the same totals.

| Build | CPU-seconds a seed |
| --- | --- |
| Events in a `std::multimap` | 0.37 |
| Events in a sorted vector | 0.32 |
| That, with `-fprofile-use -march=native -fno-pie`, and libstdc++ and Boost linked statically | 0.28 |

The final run used the last, with the profile of an earlier commit. Page faults and process starts were not worth any work: the kernel had 5% of the time, and no function over 6%.
Link-time optimization was not tried, since it can bypass the linker's `--wrap`, on which the locks and the checkers depend.

## The property test of forwards, deterministic pools, GRE, ESP and PCP

`MappingProperty` found one defect. A subscriber whose assigned block had been returned took a spare overflow block, although all of its own ports were free. That is fixed, and 200 seeds then passed.
Ten more temporary mutations each failed its first seed:

| Subject | Mutations |
| --- | --- |
| Forwards | Outbound packets ignore one; inbound ones get the wrong inside port; one is added over connections |
| Deterministic pools | The assigned block is not taken; GRE and ESP ignore the assigned address |
| GRE and ESP | Two subscribers share a remote host; the release has no audit record |
| PCP | Any nonce deletes; a renewal cannot shorten; a deleted mapping still admits |

The same state was tried in `BurstProperty` and left out, since 7 of 60 seeds differed between the two paths. In two that were examined, the paths expired connections in another order, which can change later ports.
A third differed only in its digest, and was not explained.
