# Invisible reservations

## Problem

The [reserved ports](port-reservations.md) of 0.2.0 kept P3 through a power loss, but showed in five places.

| Observation at 0aefc6b | Cause |
| --- | --- |
| `lookup` named idle subscribers as certain, and an idle group exported 1,008 IPFIX allocations | Taking a block was the audit event |
| After a /24 was added to one address, 504 of 700 subscribers stayed on that address | A spare block paired its subscriber |
| 126 subscribers with 500 ports did not fit 126 blocks of 512 | A reservation took a block as soon as no group had half a set free |
| With the pool 68% full, 0.4% of connections waited for a sync, and some crashes took 500 ms | Spare blocks stopped at one half. For the 500 ms see below |
| After a recovery, 392 of 700 subscribers were refused for 8,370 s | The quarantine had no exception, and a short burst doubled the sets until they covered the block |

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Reserve whole blocks | Every subscriber needs a second block after a recovery, and spare blocks leave a tenth free |
| A watermark in each block over a fixed order of its ports | It removes two tables. But a freed port would be used again before its expiry is synced, a port has about three bits of entropy, and a block that was once full is quarantined whole |
| Keep surplus blocks while the address has room, as before | An address can fill faster than they drain |
| **Allocate a block only when the subscriber's others are full, at any fill** | Chosen. The logged input "the address is crowded" and the adaptive set size are gone, and no row layout changes |

- **The first mapping in a spare block takes the address's lock,** and that pool access is the audit event. Reservations got new record types,
  because a log of 0.2.0 marks no first mapping: read by the new rules, its used blocks would look reserved.
- **Spare blocks are replaced by idle time.** The victim is the idlest of up to 16 samples. With 8, 18 of 600 subscribers that had been
  active lost their block while never-active ones kept theirs; the test allows 6.
- **The early end of a quarantine is a record for each block,** written when the address is about to refuse. A flag on the address would be read
  without its lock, which replay cannot repeat.
- **The price of 90%** is that a recovery may leave only a tenth of an address to subscribers without a block, for 338 s. It was one half, for 8,370 s.

## Measurements

All are from a 32-vCPU AMD EPYC VM with a load average of 40 to 80, so only the counts are exact.

One executor, Poisson arrivals, a 40 s timeout, and disks 5 to 10 ms behind:

| Mean mappings of a subscriber | 10 | 40 | 60 | 100 | 250 | 900 |
| --- | --- | --- | --- | --- | --- | --- |
| Allocated blocks of each, 0aefc6b | 1.00 | 1.27 | 2.00 | 2.94 | 6.38 | 18.73 |
| The same, now | 1.00 | 1.01 | 1.97 | 2.12 | 5.00 | 15.36 |
| Connections that wait, now (0aefc6b: none) | 0 | 0.002% | 0.034% | 0.007% | 0.029% | 0.040% |

Instructions of `Executor::process` for a new UDP connection, by callgrind. The last two rows also have the new TCP tracker.

| Mean mappings of a subscriber | 3 | 40 | 100 | 900 |
| --- | --- | --- | --- | --- |
| 0aefc6b | 3,355 | 3,371 | 3,308 | 3,075 |
| First version | 3,480 | 3,482 | 3,414 | 3,373 |
| With a derived flag for "allocated", and a mapping that checks only its first set | 3,296 | 3,297 | 3,223 | 3,159 |

`ftnat bench WORKLOAD --scale 0.05 --workers 2 --no-pin --set workload.packets_per_second=2500000 --set workload.nat.external_address_count=3000`,
alternated, with the first version:

| | 0aefc6b | Now |
| --- | --- | --- |
| `kenmare.toml --duration 10`: waits of 100,000 connections | 1,075, 1,051, 1,096 | 0, 0, 0 |
| Its first packet's p99, ms | 6.9, 16.4, 20.7 | 4.7, 4.5, 3.9 |
| `thirty-crashes.toml` with five crashes: waits | 1,321, 1,362, 1,398 | 37, 33, 20 |
| Its longest outage at a 200 ms lease, ms | 201, 198, 207 | 206, 202, 214 |

## The remaining waits

A subscriber whose mappings would fit fewer blocks dropped its synced reservations in the last block at once, so a mapping in the next few milliseconds waited. Now only
new reservations move. Of 100,000 connections, with a sync every 10 ms:

| Mean mappings of a subscriber | 40 | 60 | 100 | 250 | 900 |
| --- | --- | --- | --- | --- | --- |
| Waits, before and after | 0, 0 | 14, 4 | 2, 0 | 18, 3 | 17, 8 |
| Allocated blocks of each | 1.01, 1.01 | 1.98, 1.99 | 2.03, 2.04 | 4.97, 4.97 | 16.63, 16.75 |

That gain does not show in `kenmare.toml --scale 0.25 --workers 2 --duration 15`. Alternated, 40, 25 and 16 of 750,000 connections waited before, 30, 20 and 25 after,
and none in 0.2.0. From the code, the rest are subscribers whose blocks are nearly full: a set then has one or two ports, or the only free port was freed within the
last sync. 0.2.0 took the spare block there, which a pool without reservations does not need.

## The 500 ms

The durable batch is the second highest synced one while two disks count. A crashed node's disk counted until it had lagged by 500 ms.
If a survivor's disk was already behind, as it is between a fetch and its first snapshot, the second disk was the dead one, and every waiting
connection stood for 500 ms. `DurabilityTest.DoesNotWaitForTheDiskOfACrashedNode` reproduces that. The scaled runs above did not, probably because
their snapshots are small, and the full load was not run again. A peer that alone is silent is now left out at once. Leaving out every silent peer
would let a node's own pause reduce it to one disk.

## Wrong guesses

- **Large subscribers need an eighth of their blocks as slack.** Without it they wait in 0.04% of connections.
- **A quarantine can be kept in the block's end tick.** That made a spare block look used, and an early end could not restore the tick. The policy
  now says whether the previous quarantine had ended.
- **"Not allocated" means "spare".** A block that the same record takes is neither. The first form of the derived flag locked its address twice, and hung.
