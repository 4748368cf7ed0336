# A margin of reserved ports

The margin was built and then [removed](#why-it-was-removed), since it [exhausted pools](bugs/margin-exhausts-pool.md). The sections before that one describe it as it was built.

## The problem

Two symptoms had one cause.

- At the reference load, 700 to 2,500 first packets waited for the disks whenever a restarted node made the survivors' syncs take 77 to 216 ms. They were the longest waits of a run.
- Subscribers at their port quota waited thousands of times a second, so an outage that needs 3 ms without a slow packet lasted 60 ms.

[Invisible reservations](invisible-reservations.md) had chosen that a spare block gets a mapping only when the allocated ones are full. So a subscriber with nearly full blocks had sets of one to four ports,
and dropped its synced ports in a spare block as soon as one port was freed elsewhere. At its quota it had none. That is invisible with syncs of 5 ms: 6 of 670,000 connections waited, and 4,932 with syncs of 200 ms.

## Options

| Option | Result |
| --- | --- |
| Larger sets | Not built. The sets were small for lack of free ports in one group, not because of their limit |
| Reserve a port in the record that frees it, with its old batch | Not built. A port that the disks know as UDP's is withheld from TCP only for 338 s, two sets cover two groups, and it is in the expiry's fast path |
| Never drop a spare set, and reserve 64 ports beyond the quota (the first proposal) | Not measured again. It allocates a spare block that nothing needs, at any fill, and leaves the small sets |
| **One set always has a margin, in a spare block if need be, which serves only in place of a wait** | Chosen, and later removed |

The margin is 4 ports and one more for each 128 mappings, up to 16. Two decisions read what a replica cannot know, and are logged:

| Input | How |
| --- | --- |
| A mapping takes the spare set, since the other is not synced | The pool access, which such a mapping has anyway |
| The address is under three quarters allocated, so a reservation keeps a margin | A bit of the record's trailer that only packets used. 0.5.0 ignores it, and it is not on disk, so no format level is needed |

Above three quarters the old rules hold, so a margin causes no refusal unless an address fills its last quarter faster than the extra blocks drain.
A quota of under two blocks gets no margin: it would double the blocks of a pool that was sized for one each.

## Measurements

`nat_tests --gtest_also_run_disabled_tests --gtest_filter='DiskWaits.DISABLED*'` runs one engine in simulated time with one seed, so its counts are exact. Arrivals are Poisson, and blocks have 64 ports.
"Reference" is every hundredth subscriber of `kenmare.toml`. The subscribers at a quota offer 100 mappings a second each.

| Load | Connections for each sync time | Waits at 5 ms, before and after | Waits at 200 ms | Allocated blocks at 200 ms |
| --- | --- | --- | --- | --- |
| Reference | 670,000 | 6, 0 | 4,932, 0 | 20,914, 21,004 (+0.4%) |
| 64 subscribers with 60 mappings | 25,500 | 0, 0 | 9, 0 | 126, 128 |
| With 250 | 106,000 | 5, 0 | 76, 0 | 318, 325 (+2%) |
| With 1,000 | 426,000 | 29, 0 | 2,269, 0 | 1,089, 1,156 (+6%) |
| With 2,500 | 1,066,000 | 109, 0 | 42,205, 0 | 2,633, 2,770 (+5%) |
| At a quota of 192 | 319,000 | 39,458, 0 | 318,013, 21,170 | 192, 256 (one more each) |
| At a quota of 4,096, of which UDP gets 3,840 | 369,000 | 6,916, 0 | 284,058, 6,960 | 3,840, 4,171 (+9%) |
| One address, 50 mappings each | 151,000 | 10, 0 | 350, 5 | 614, 726 of 1,008 |
| One address that is 90% allocated, 1,000 each | 353,000 | 72, 72 | 1,617, 1,617 | 903, 903 |

No row has a refusal for lack of a block, and no subscriber exceeds its quota of ports. The log has 0.5% fewer bytes at the reference load, since sets are larger.
The waits that remain at a quota come from 50 or more mappings a second, which take more than 16 ports during some syncs.

### On real processes

The command that first showed it (`demo.toml --scale 0.1`, a quota of 192, a SYN flood from 2,500 subscribers, one crash):

| Machine | Before: waits; outage in ms | After |
| --- | --- | --- |
| A quiet 32-vCPU AMD EPYC VM, alternated | 11,965; 4.7 | 0; 1.8 and 0; 1.7 |
| The shared 32-vCPU Xeon VM | 10,731; 28.8 | Not run |

Three more runs on the first machine met their timeout in an earlier workload, while its host withheld CPUs.

## Wrong guesses

- **The simulation has every cause.** At full size, `crashes.toml` still had 1,871 to 5,250 waits, against 4,637 before. A probe showed that none was a busy subscriber's: they were idle ones that the new group's
  [first pass](pace-of-the-reserver.md) had not reached.
- **The flag `waits_for_disk` is free in a reservation.** It makes the disk log sync at once. A search for its readers showed that, and no test.
- **Small sets are the only cause.** The sweeper also released blocks that had a busy subscriber's second set. With a block quarantine of 0.5 s that left 115 waits in 44,000 connections.
  A release now waits up to 3 s if it would take the margin, which leaves 38 there, and turned the last 4 of the row with 1,000 mappings into 0.
- **Two sets of 64 beyond the quota.** They took two spare blocks. Beyond the quota a set has 32 ports.

## Changed checks

`SpareBlocks.ADrainingBlockKeepsItsSyncedReservations` allowed 9 waits and 160 blocks. With the margin it allowed no wait and 161 blocks. Its limits are restored.

## Why it was removed

The claim that a margin causes no refusal unless an address fills faster than the extra blocks drain was true, and no protection: a block with one long-lived mapping never drains.
The required invariant is that avoiding a wait never causes a refusal. A mapping whose allocated blocks have only unsynced free ports can wait, or allocate another block.
That block cannot be taken back, and the address's later demand is unknown. So the mapping must wait.

| Option | Result |
| --- | --- |
| No block beyond those that the quota fills, or only for large quotas | Not built. With the default quota of 4,096, the same traffic gave the same 756 blocks and 5,632 refusals |
| A lower threshold than three quarters, or a budget of extra blocks for each address | Not built. It bounds the refusals and breaks the invariant. A budget needs a count of each address's extra blocks. The reference load needed 0.4%, so this is the option to try if a pool may be that much smaller |
| A margin only where the pool has a quota and one more block for every subscriber | Not built. The reference load has two blocks for each subscriber, and a quota of 64 blocks |
| Keep the margin's sets, but use a spare one only when the allocated blocks are full | Measured below. It has more waits than no margin in most rows, probably since the unusable spare set occupies one of the two |
| **No margin** | Chosen |

Waits from `DiskWaits.DISABLED_PrintsTheWaitsAndTheBlocks`, with syncs of 5 ms and of 200 ms:

| Load | Connections | With the margin | Its sets, no allocation | No margin |
| --- | --- | --- | --- | --- |
| Reference | 670,000 | 0; 0 | 608; 10,451 | 6; 4,931 |
| 64 subscribers with 250 mappings | 106,000 | 0; 0 | 0; 13 | 5; 76 |
| With 2,500 | 1,066,000 | 0; 0 | 5,371; 117,465 | 109; 42,205 |
| At a quota of 192 | 319,000 | 0; 21,170 | 67,137; 318,185 | 39,458; 318,013 |

The last two columns are from one build with a temporary switch, which kept the sweeper's delay of releases. That delay is removed too.

[Implicit reservations](implicit-reservations.md) later removed most of the waits at the reference load. That page also shows why a freed port cannot stay reserved.

## A new IPv6 subscriber

Its first packet still waits for one sync (K37). Ports could be reserved for the free slots of the prefix table, and P3 would hold. But the record that gives the slot to a prefix would be in the lost tail,
so the audit trail could not name the sender of packets that have left. Binding every prefix of `nat64.inside_prefixes` ahead would avoid that, but only where all of them fit into the table, and was not built.
