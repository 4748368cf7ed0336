# Slow or failed disks let a power loss bind ports twice

- **Found in** the project's manual, which stated it as a limit.
- **Symptom.** With syncs of 700 ms on all disks, a power loss and a recovery bound about 1,300 ports twice.
- **Cause.** `DurabilityTracker` left out a disk that lagged by 500 ms. With fewer than two left, it called a batch durable that one disk had, or none.
- **Fix.** The durable batch is the second highest synced one, always. Slow disks only delay the reservations. With fewer than two working disks, a subscriber's
  new connections wait once its reserved ports are used. Full disks, the likeliest fault of all three, [keep working](k59-full-disk-deletes-log.md).
- **Rejected: a marker.** Two nodes could record in a preallocated file that packets leave without reservations, and a recovery could then quarantine every
  port. That refuses all new mappings for 338 s at least, and is not exact: a mapping of the recovered state may have expired in the long lost tail, and its
  port gone to another subscriber. The recovery would revive it.
- **Tests.** `DurabilityTest.StandsStillUntilTwoDisksWorkAgain`, `FollowsSlowDisks` and `WaitsForTheSecondSurvivorsDiskAfterACrash`, which replace three tests
  of the old rule. The simulator's third power loss follows up to 2 s of hanging, failing, full or slow disks; with the mutant `ignore_lagging_disks` it breaks P3.
- **Cost.** Availability. New connections also wait while one node is down and a second has fetched the state but not yet written it, and after a bootstrap or a
  recovery until one replica has a snapshot on disk. A node without replication needs its one disk, since its next start after a crash is a recovery too.

## What remains: the early end of a full address's quarantine

An address that would refuse a connection still ends its quarantine after 338 s, so a lost TCP connection's port can be bound before `tcp_established` has passed.

No rule avoids both that and two hours of refusals. Take a recovered state in which port p is reserved, and two runs that lead to it. In the first, the lost tail
opened a TCP connection from p, whose endpoints then stay idle. In the second, the tail was empty. The disks and all later packets are the same, so any rule acts
alike in both. Once the address's other ports are bound, a SYN needs p. Taking it binds p twice in the first run. Not taking it refuses the SYN in both, and the
runs stay alike until the lost connection would have timed out. `slow_disks_bind_port_twice --full-address` is that case.

| Way around it | Why not |
| --- | --- |
| Spill to another address | It breaks pairing, and the whole pool can be full |
| Give such ports only to UDP and ICMP, whose lost flows have expired by then | TCP is still refused for 8,370 s. With blocks of up to 16 ports, spare blocks make 90% of an idle address unusable for it |
| Learn the lost connections from their later packets | An idle one sends none, and the port's remote end is in the lost tail, so it cannot be probed |
| Sync before the first packet | That is `wait_for_disk`, which removes the lost connections |

A larger pool removes the need.

`System.faults` required no loss while every write on all three disks fails, which only the old rule could give. It failed once, with one first packet lost. For faults of all disks it now requires
that no established connection loses a packet, and that at most four packets, the attempts of one opening, are lost for each counted wait for the disks. An independent reviewer (a model) gave that bound. The bench's strict verdict, which `scripts/fault-suite` uses, still has the old rule.
