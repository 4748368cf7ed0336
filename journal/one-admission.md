# One admission for every opening

## The problem

Testers (models) found eight ways in which 0.5.0 opened a connection that the policy in force denied, none of which needed a fault. `RecordGroup`, a `Transaction`'s new row,
its ended or expired row, its reused TCP row and the dry run of `explain` each had their own list of checks. `BurstProperty` could not notice, since it had none of the features.

Now `admit_connection` has the firewall, the rate and the quotas for both paths, `Transaction::judge_first_packet` has the rest for all three kinds of row, and `is_plain_opening` says what
`RecordGroup` may take. The dry run's copy is gone. The single bugs are in `bugs/`.

## A row whose filtering is obsolete

0.5.0 rejects a record that changes a row's `filtering`, so a rolled-back node would discard its log. The class index has no such check, and is set at each opening.

| Option | Result |
| --- | --- |
| Refuse every opening of such a row until it is removed | The simulator reported P2 in at least 3 of its scheduled seeds. An inbound flow's row expires while its mapping is live, and its next packet, which the filter admits, was refused |
| The same, but pass SYNs on live TCP rows, and leave waiting rows alone | A wrong guess at that cause: 5 seeds still failed. Both changes stayed, because P2 covers those rows too |
| Remove the expired row at once for an inbound packet, if another row keeps the port, and insert a new one | The simulator reported P3 in 7 seeds: it requires every removal to outwait the other nodes' leases. The checker was not changed |
| Keep the effective mode in `auxiliary`, which 0.5.0 ignores | Not built. Snapshots, undo and replay update permissions only when the flags change, and it would be a format change in disguise |
| **Refuse, except for a SYN on a TCP row that is not closed and an inbound packet on an expired row of a mapping in use** | Chosen. The scheduled seeds and 1,000 new ones pass |

The two exceptions keep the old mode, as a connection that had never stopped would. Neither applies to a row that the operator has ended. An inbound packet on such a row is refused for up to 2.5 s although the filter admits it,
which the simulator would report as P2; none of the 1,000 seeds reached that. All of that now applies only at format level 0.

From level 1, each opening changes the field, so there is neither a refusal nor an exception. The permission moves in `apply_row_changes`, and the plain replay paths leave such a record to it. A test in
`store_connection_update` would have been shorter, but every refresh runs that function. Treating the row as another flow in an undo or an increment would have needed no code, but takes it out of the flow index while workers read.

## Hairpins

| Option | Result |
| --- | --- |
| Judge the sender's row again when the inbound leg opens | It closes the reported case, but not a receiver that later sends into the denied sender's hole: then no inbound leg opens |
| Repair the prediction of the sender's external endpoint | It closes the ping's case. But the port of a new mapping cannot be predicted |
| Judge each hairpin packet | It would end established connections at a reload |
| **The opening of either row judges both, once its external endpoint is planned** | Chosen. The rows have different subscribers' locks, so with rules a hairpin's transactions also take one common lock. No test runs that race |

`AdmissionProperty` then found one more case in 8 of its first 9 runs: GRE or ESP to the sender's own external address had no peer. It is now its own.

## Closed full cones

Ignoring every full cone under `address_dependent` would be three lines and need no format, but the manual promises that connections keep admitting what they did. A flag for each class is wrong
for a subscriber that moves between classes. So the policy has the set of inside addresses, from format level 1.

## Why the two packet paths differed

The 7 of 60 seeds in [the seeds of 0.5.0](seeds-of-0.5.0.md) cannot be rerun, because that patch was not kept. A new one has more features and smaller blocks. Each seed that differed:

| Seeds | Cause | Result |
| --- | --- | --- |
| 29 of 1000 to 1059: 24 in frames, 1 in drops, 4 only in the digest | The sweeper removes rows in slot order, and the two states have different slots. When a full block's port is freed, a reservation follows, so the order decides later ports | No defect. With the rows removed in key order, by a `Transaction` in one state and a `RecordGroup` in the other, all 60 pass, and the 4 with them |
| 1000, 1003, 1006 | [A refused segment got no RST](bugs/refused-segment-gets-no-reset.md) | Fixed |
| 2065, 2092, 2167, 2725, 3768 | A later fragment met an old cached route whose row was gone, and a whole packet of the same burst opened that row again. The two are not ordered | No defect: either order is right. With features, a later fragment is now its flow's only packet of the burst. The first 13 seeds still mix them |
| 3142 | Another first fragment took the entry 6464 of `datagram_flows_` between a first and a later fragment. The later one overtook, and got the refusal of an earlier datagram with the same identification | The same packet is dropped under another reason. The same change excludes it |

The closed mappings that `RecordGroup` missed were not among the old causes, since the old test closed none. On 0.5.0, 9 of the 12 seeds in CI fail, and so do all 9 modes of `AdmissionProperty`.

After these changes, 4,200 new seeds of `BurstProperty` passed (11000 to 13099, and 21000 to 23099 with the port masks), and 4,500 of `AdmissionProperty` (from 10000 and from 20000). Neither has IPv6 hosts or waits for the disks.
One difference is intended and not generated: the vector stages forward a steady packet to the PCP address on a connection from before `pcp` was turned on, until its next refresh.

## Cost

Instructions by callgrind in `instruction_load`, with GCC 12. A connection is its whole life, with its packets and its expiry. The last two columns include other fixes that had landed by then, but not the port masks.

| Figure | 0.5.0 | With the admission | With NAT64's header checksum and the PCP fixes too |
| --- | --- | --- | --- |
| Steady packet | 272.7 | 273.6 | 273.7 |
| Connection | 9,190 | 9,243 | 9,251 |
| Its replay | 4,457 | 4,464 | 4,464 |
| Connection, 256 classes | 9,350 | 9,419 | 9,428 |
| Steady NAT64 packet | 637.4 | 639.9 | 650.5 |
| NAT64 connection | 14,399 | 14,478 | 14,565 |
| Its replay | 4,859 | 5,010 | 5,010 |

The middle column has the admission's first version, and the last its final one. It changes no code that a steady packet runs. All fixes together add 0.7% to an IPv4 connection, 1.2% to a NAT64 one and 2% to a steady NAT64 packet.

With the later fixes of `src/nat` too (the port masks, a RST's time in its row, rest rows, the copy of each reference count), in one run:

| Figure | 0.5.0 | Later | Change |
| --- | --- | --- | --- |
| Steady packet | 272.7 | 275 | 0.8% |
| Connection, with its opening | 9,190 | 9,395 | 2.2% |
| Its replay | 4,457 | 4,598 | 3.2% |
| Steady NAT64 packet | 637.4 | 651 | 2.1% |
| NAT64 connection | 14,399 | 14,783 | 2.7% |
| Its replay | 4,859 | 5,144 | 5.9% |

On that code, `BurstProperty` with all features passed the 2,000 seeds from `FTNAT_FIRST_SEED=700000` at each format level, and `AdmissionProperty` 2,007 at each.

### An opening alone

`instruction_load` also sends 40,000 first packets, half of them SYNs and half UDP, to the primary's worker while the time stands still. For 0.5.0, that change of the load was applied to 756b5d5f.
The second column is 186a9066 with [the fix of the subscriber's RSTs](bugs/crash-loop-fills-quota-with-own-resets.md). Each is one run of callgrind, with GCC 12.

| Figure | 0.5.0 | All fixes | Change |
| --- | --- | --- | --- |
| Steady packet | 272.7 | 275.5 | 1.0% |
| **Opening** | 3,850 | 3,967 | 3.0% |
| Opening, 256 classes | 4,009 | 4,125 | 2.9% |
| Connection, with its opening | 9,190 | 9,453 | 2.9% |
| Its replay | 4,457 | 4,684 | 5.1% |
| Steady NAT64 packet | 637.4 | 652.3 | 2.3% |
| **NAT64 opening** | 6,069 | 6,420 | 5.8% |
| NAT64 connection | 14,399 | 14,870 | 3.3% |
| Its replay | 4,859 | 5,231 | 7.6% |

The difference includes every other change between the two commits, so it is not the verdict fixes' alone.
