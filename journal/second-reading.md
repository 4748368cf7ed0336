# A second reading of the checkers and the protocol

**Problem.** Between 0aefc6b and 9ba34d4, many checkers and tests changed together with the code that they judge. Four changes were intended: the new P6
replaces the two epoch checks, an unemitted packet is not counted, a full address has a shorter recovery quarantine, and order holds for each node.
Someone who wrote none of that code compared the rest with 0aefc6b.

## The bench

| Change | Verdict | Now |
| --- | --- | --- |
| With `"spread"`, a sixth of the packets make an unplanned outage | Weaker: `--group` and `--fleet` excused a loss of 17-50% at every node | A sixth counts only if 95% of the losses were steered to one node. Behind a gateway the bench computes that node from the gateway's hash. Bounding such outages to 50 ms was the simpler option, but still excused short even losses |
| An overload excuses a switchover's losses | A gap in a new check | A lossless fault may lose established packets only if the overload does at other times too |
| A later fault takes losses from an overlapping earlier one | As strict. It moves only bins that were already in an outage, `outage_ms` is unchanged, and 0aefc6b judged no fault's own losses | Kept |
| Counters | Stricter: 2 ms of a crashed node (10 unpinned) instead of 10 ms at every takeover | Kept. Frames that the fence drops are still counted |
| 15 attempts for a connection of the warm-up | As strict: they precede its first emission, and no verdict used them | Kept |
| `scripts/fault-suite` accepts unplanned takeovers | Follows from the design. The runs are strict instead | Kept |

## Single tests

| Test | Verdict | Now |
| --- | --- | --- |
| The report test's `lease_ms=100` | Sound: 0aefc6b lengthened the lease too. But its lower bound on the outage was gone | Restored |
| The hot replica's `lease_ms=200` | Sound, see below | Kept. A new test runs 20 false alarms with the default timeouts; it passed 40 of 40 runs |
| `test_every_fault_is_survived` expects an election after the last crash | Wrong, and failed once: the target `"other"` is a replica if the deposed primary has regained its role | It asks whether the fault hit the primary |
| `Upgrade` sleeps before its baseline | As strict, but a race | It waits for the exact packet counts |
| `BurstProperty` ends a TCP flow's burst at any change | Narrower than needed | Only when an established row's tracker changes. Ending it only at SYN, FIN and RST failed all 12 seeds, since a steady segment may precede a change of its row |
| `LinkStall`: 0.5 timeouts instead of 1.6 | Follows from the design, but a stall beyond the timeout lost its test | A stall of 1.6 timeouts must lose no packet |
| `LoadShedding`, counts that fill the stream | Stricter: no packet may be lost | Kept |
| `CommitLagTest`: up to 10 and 5 epochs instead of 2 and 1 | Follows from the design, in which elections are free | Kept |

The guess was that `lease_ms=200` hid a false alarm that loses packets. With the default timeouts, 3 of 16 runs of the replica faults lost 2-4 packets. Each loss
was at a `kill`, of packets steered to the killed node, and no pause or cut lost any. A primary that was late, or has just joined, ranks below a healthy replica
for 500 ms. So with `steering = "primary"` a replica's crash loses nothing only while the primary has been healthy for that long. Handing over the role in that state
too would only rename the node whose crash loses packets.

## The promise check

| Change | Verdict |
| --- | --- |
| It missed `renew_lease_without_peer` | Fixed. An isolated primary reads its successor's epoch from the fence and steps down, so its lease never mattered. The new fault `isolate_all_nodes` leaves it no successor, and `fence` then had 7 violations |
| Behind a tunnel, `order` and `live_connections` were off by default | Weaker. The defaults there are now those that judge them |
| `holding_nodes`, a stale queue, late requests of a paused node | Needed by the new P6, and limited to the faulty node on rings |
| `losses` instead of `lossless_events` | Stricter: a stall excuses losses from 400 ms instead of 40 |
| Counters with `"dependency"` | Stricter: 0aefc6b had no lower bound |
| The recovery quarantine at block sizes above 64 | Wider than an address that would refuse connections, but it checks the 2.25 s that 0aefc6b did |

## The simulator

| Change | Verdict |
| --- | --- |
| A faulty replica could lose steered packets in any mode | Weaker. Now only with `"spread"` and hot standbys |
| A restart of the group had no limit on takeovers | Weaker. One again |
| Any version written after a TCP segment's arrival passed it | Weaker. Now only if another segment of its connection was in the NAT with it. With no exception, 5 of 6,000 seeds failed; in the one that was traced, ten SYNs were held at once. With the narrow one, none of 8,000 did |
| The fix for seed 316651 | Sound: `SocketNetwork::apply_updates` installs and announces a connection in one step |
| `stall_workers` also stalls replay; `renew_lease_before_replay` spares the first batch | Sound. Neither changes a check |

Five rules had no mutant: `pass_opening_row`, `answer_without_ending_disk_wait`, `forget_requests_at_link_reset`, `count_hold_limit_from_release` and
`recover_without_quarantine`. Random schedules caught the third in 2 of 100 seeds and the fourth in none of 200, so those two have scripted tests.

## The protocol code

Reading found no wrong translation or verdict. It found the fetch that never ends ([contended-host.md](contended-host.md)), and one leak: a primary that kept
its lease but could not write queued its own requests without limit. A search for repeated lines found no repeated logic in `src/` or `bench/` beyond a three-line bucket step.

Left as they are, from reading alone:

- Ready frames expire together with their oldest, so a frame that reaches the hold limit just after its release takes one burst with it.
- With `wait_for_disk` and no working disk, answers that wait for their release have no bound of their own.
- The routed fence does not cover a frame that waits for its next hop. One waits only if its router's neighbour entry vanishes during a transmit, and it is late only if
  the entry returns within 50 ms and the worker alone is then paused in its retry.

## Tests that changed during the reading

Read up to a6ca464; every GoogleTest name of 9ba34d4 is still there, but for three that were renamed. These allow more than before:

| Test | Change |
| --- | --- |
| Protection; large policy | One more heartbeat interval; a protection timeout of 120 s |
| Reload; disk takeover | Any node may be the primary afterwards |
| The rate search | It repeated its first failed trial. Reverted |
| A fleet's replaced primary | It may keep the role, but must neither serve nor forward |
| The system tests' resumption check | Weaker: 500 ms without loss and under 250 ms of latency also passed. Reverted |

## The changes from 9ba34d4 to b07591b

Another party, who wrote none of them, read the changes to the packet path, replay and the links, and found no wrong translation or verdict.

- `ConnectionUpdateTest` compares `try_update_connection` with a `Transaction` on 300,000 random packets. They agree, and each of nine mutations of the function fails the test.
- Fixed: with `worker_cpus` but neither `replay_cpus` nor `service_cpus`, the replay pool stayed on the workers' CPUs after a takeover.
- Left, from reading alone: the early refusal takes a writable epoch as proof of current rows. An overloaded primary that has not yet learned of its
  successor can drop an outbound UDP packet of a connection that the successor opened.

| Test | Verdict |
| --- | --- |
| `RequestsThatAResetHasLostAreRepeated` closes both ends | Stricter: the requests are now lost for certain |
| `NoNodeIsProtectedWhileAReplicaIsDown` | One heartbeat interval weaker, and sound: a status is as old as the link task's last step |
| The simulator counts `disk_wait` as a loss | As strict. The drop is new, and a loss needs an allowance |
| `fleet apply --wait 0` | As strict: it is the former default, and the agents are stopped. The refused file gained an assertion |
| `assert_refused` | Weaker on the role, which no message corrects. It now asserts directly that the node neither serves nor forwards |
| `test_retransmissions_pass_with_loss_on_both_sides` | As strict: both directions at once, with the same bytes and assertions |
| `StartUpErrorsSayWhatToChange` | As strict. A missing or busy interface is now restartable on purpose, and each error's type is still exact |
| The other XDP and real-client tests | As strict: renames, a gateway that answers ARP, and the routed hops |
| `test_every_fault_is_survived` | Stricter: only a planned replica skips the checks of a primary |
| `test_faults.py` staggers its runs, on 16 CPUs | The same assertions, under less contention |
| `RollingRestartLosesNoPacket` has no metrics server under TSan | The same assertions. TSan no longer sees that server in this test |
| The IPFIX and metrics tests | Stricter. `stall_timer_test.cpp` went with its figure |
| The generator waits for room after its own pause | More lenient by at most that pause. Latency still counts from the scheduled time |
| The generator's last keepalives; the checker without branches | As strict |

### Runs of b07591b

Each ran on its own 8-vCPU AMD EPYC (Zen 5) VM, whose host withheld up to about half a vCPU. No run of the bench had a violation.
[power-loss.md](power-loss.md#one-machines-power-loss-when-every-node-forwards) has the runs on separate machines.

| Run | Result |
| --- | --- |
| `scripts/check-promises` | 10 of 10 passed |
| `kenmare.toml --scale 0.01` and 24 busy loops on 6 CPUs | No loss in three runs, nor in one with `"spread"` |
| `simulate`, seeds 2,000,000 to 2,099,999 | **Three failed**, see below |
| The fault suite at `--scale 0.2 --workers 2` | Only `dependency` with `hot` passed. The other modes and the random faults **failed**, with 128 to 11,184 refused first packets; `all` with `hot` also lost 4,233 packets at a crash |
| The same at `--scale 0.1` | Three modes passed, and the random faults with both steerings. `dependency` with `cold` **failed**, with 8 refusals. With hot standbys, 3 of 298 faults took 51-58 ms |
| `overload.toml --no-pin --generator-threads 5` | Passed at `--scale 0.3`. At 0.45 the generator fell behind |

| Seed | Cause | Possible fix, not tried |
| --- | --- | --- |
| 2053095 | After a 300 ms pause of all nodes, a replica's bound on the group time is 300 ms ahead. It discards a new fragment report as expired, and one fragment is lost | Keep reports until the node has a recent barrier |
| 2077386 | All three disks are lost. The new group starts in epoch 12 and reuses 13, and the checker excuses only a new group's first epoch | Start above the epoch in the peers' incarnation numbers |
| 2083918 | Cold replicas with a log of 33,519 bytes are marked slow again and again, so the group is not protected. Seven other sizes from 33,000 to 67,000 pass; presumably the log fills between snapshots | None yet |

**Cold standbys and `intermittent_pause`.** The first guess was that the adaptive timeout had outgrown the 15 ms pauses. But cold standbys have a fixed 25 ms,
so nobody is elected. No packet is lost, but packets are about 16 ms late for the fault's whole 1.2 s. In twelve such faults `outage_ms` was 200-1,203, and three exceeded
the limit of 1 s, as did the suite at scales 0.05 and 0.2. With `lease_ms = 12` the cold suite passed six of six runs. In the five that were examined,
that fault took 28-45 ms, and there were three unplanned takeovers.

The second guess was that the same fault caused the refusals. It causes none by itself, and one of three suites without it refused 540 first packets
as `overload`, during another fault's outage. That cause is not known.
