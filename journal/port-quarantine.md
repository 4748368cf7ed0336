# A quarantine of ports instead of blocks

## The problem

After a recovery, 0.5.0 withheld every reserved or bound port from every protocol for 8,370 s, and kept each such port's block with its subscriber. Spare blocks alone fill 88% of an address,
so that was bearable only because a full address ended its quarantine after 338 s. Both halves were bugs, each shown on real processes:

- The early end gave 93 to 150 ports of lost TCP connections to new ones.
- The pinned blocks kept idle IPv6 subscribers in their table, and 472 of 600 new ones were refused.

## The choice

From format level 1, a group of 64 ports has two masks that outlive its block's owner: all used ports for 338 s, and the reserved and TCP-bound ones, for TCP only, for 8,370 s. Nothing ends early.

| Question | Chosen | Rejected, unbuilt |
| --- | --- | --- |
| When are the masks computed? | Lazily, before a stale block first changes, as before | In the recovery's batch: a pass over all connections on the link thread |
| Which bound ports are TCP's? | A derived bitmap, of 8 bytes for each group, which each TCP mapping writes twice | Deciding at each port's release: a third state for each port, and a change in every fast path of an expiry |
| Where are they stored? | Table 5 keeps its meaning, and table 9 lists the ports that are not TCP's. A row of level 0 is thus a correct row of level 1, and `finalize` may come during a quarantine | A table of its own, with a conversion |
| When does a free block's mask end? | Table 9 has the two end ticks, and the next recovery drops what has ended | The block's generation: it has five bits, and the masks of a year ago would return at the second of two close recoveries |
| How is a block with a usable port found? | A search of the address's free blocks. A bit for each address remembers a failure until the next release | Counting such blocks as used: the count would depend on the time |
| What do reservations avoid? | The TCP mask, so that any protocol can use them. A subscriber that cannot fill both sets gives UDP the masked ports, with a wait for the disks | Sets for each protocol, which need a new version |

## The cost

`nat_tests --gtest_also_run_disabled_tests --gtest_filter='QuarantineCost.*'` runs one engine in simulated time, with one seed: four addresses with blocks of 64, 4,096 inside addresses, and mappings that arrive at random and last 339 s.
In the rows for blocks, each active subscriber has 20 mappings on average; in those for ports, 1,024. Four recoveries are 600 s apart. Each cell has the refused percentages of new TCP / UDP mappings.
"Short" is the 339 s after the last recovery, and "long" the next 1,017 s, which stand for the rest of the 8,370 s. Level 0 has no refusals then because it binds the ports again.

| In use | TCP | Recoveries | Before | Level 0, short | Level 0, long | Level 1, short | Level 1, long |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50% of the blocks | 50% | 1 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| 50% of the blocks | 50% | 4 | 0.0 / 0.0 | 0.6 / 0.5 | 0.0 / 0.0 | 18.5 / 18.6 | 0.6 / 0.0 |
| 50% of the blocks | 90% | 1 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| 50% of the blocks | 90% | 4 | 0.0 / 0.0 | 0.8 / 0.6 | 0.0 / 0.0 | 68.8 / 68.2 | 63.4 / 0.0 |
| 90% of the blocks | 50% | 1 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| 90% of the blocks | 50% | 4 | 0.0 / 0.0 | 10.6 / 10.7 | 0.0 / 0.0 | 87.5 / 87.7 | 58.3 / 0.0 |
| 90% of the blocks | 90% | 1 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| 90% of the blocks | 90% | 4 | 0.0 / 0.0 | 12.5 / 12.7 | 0.0 / 0.0 | 92.9 / 92.2 | 92.3 / 0.0 |
| 50% of the ports | 50% | 1 | 0.0 / 0.0 | 68.8 / 68.8 | 0.0 / 0.0 | 18.5 / 18.3 | 0.0 / 0.0 |
| 50% of the ports | 50% | 4 | 0.0 / 0.0 | 77.1 / 77.2 | 0.0 / 0.0 | 99.4 / 99.4 | 77.5 / 0.0 |
| 50% of the ports | 90% | 1 | 0.0 / 0.0 | 68.6 / 68.7 | 0.0 / 0.0 | 18.5 / 18.5 | 8.5 / 0.0 |
| 50% of the ports | 90% | 4 | 0.0 / 0.0 | 76.9 / 76.9 | 0.0 / 0.0 | 100.0 / 99.4 | 100.0 / 0.0 |
| 90% of the ports | 50% | 1 | 0.0 / 0.0 | 90.8 / 90.9 | 0.0 / 0.0 | 90.6 / 90.7 | 34.8 / 0.0 |
| 90% of the ports | 50% | 4 | 0.0 / 0.0 | 85.8 / 85.9 | 0.0 / 0.0 | 99.4 / 99.4 | 94.7 / 0.0 |
| 90% of the ports | 90% | 1 | 0.0 / 0.0 | 90.9 / 90.6 | 0.0 / 0.0 | 91.0 / 90.8 | 81.0 / 0.0 |
| 90% of the ports | 90% | 4 | 0.0 / 0.0 | 85.9 / 85.7 | 0.0 / 0.0 | 100.0 / 99.5 | 100.0 / 0.0 |

One recovery costs nothing on a pool whose blocks are 90% in use, and less than before for 338 s on one whose ports are half in use. The price is TCP on a pool with over half of its ports bound to TCP, and after repeated recoveries.

A wrong guess: that repeated recoveries would matter only for full pools. Each withholds 16 reserved ports of every subscriber, idle ones too. With sets of the usual size, the rows with four recoveries were:

| In use | TCP | Recoveries | Before | Level 0, short | Level 0, long | Level 1, short | Level 1, long |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50% of the blocks | 50% | 4 | 0.0 / 0.0 | 42.7 / 42.8 | 0.0 / 0.0 | 52.4 / 53.3 | 10.3 / 0.0 |
| 50% of the blocks | 90% | 4 | 0.0 / 0.0 | 43.5 / 42.7 | 0.0 / 0.0 | 88.0 / 88.0 | 84.3 / 0.0 |
| 90% of the blocks | 50% | 4 | 0.0 / 0.0 | 62.3 / 62.6 | 0.0 / 0.0 | 93.5 / 93.4 | 74.5 / 0.0 |
| 90% of the blocks | 90% | 4 | 0.0 / 0.0 | 47.3 / 48.2 | 0.0 / 0.0 | 98.1 / 97.4 | 97.1 / 0.0 |

So a quarantine that overlaps an earlier one now reserves a quarter as many ports, at both levels. A burst of over four new mappings within one sync then waits for the disks.

Memory grows by 8 bytes for each block, and by 32 more at the first recovery.

## What could narrow the mask further

| Idea | Why not yet |
| --- | --- |
| Free a TCP port whose connection is seen to close after the recovery | Unsafe today: the lost tail may have opened a second connection on the same mapping, which waits for no disk. It needs such a connection, and a reopening, to wait for the disks once for each mapping. That would remove most of the long mask, and is the next step |
| No long mask with `wait_for_disk` | Safe, but the state does not record that the lost run had that setting |
| Give a port to its own inside endpoint again | The lost endpoint is unknown |

## Changed checks

- `tests/promise` required a live port's block to keep its subscriber for the whole quarantine, which is the pinning that this removes. It now requires that for 1.75 s. For ports it is stricter: `tcp_established` always counts for TCP, where it had excused a full address. For UDP and ICMP it no longer counts.
- Two tests of `SpareBlocks` and one of `PowerLoss` describe the early end, and now run at level 0.
- The first version of `PowerLossWithTcp` reported two double bindings. Its model had prolonged a lost connection of an earlier power loss a second time.
