# A lone survivor bound ports twice

**Found by:** The project's manual, as a documented limit.

**How it showed:** A survivor that had been cut off for 5 to 34 ms bound 8 to 90 ports of the connections that it had missed.

**Cause:** Its start was no recovery, and so had no quarantine.

**Fix:** See [k56](k56-lone-start-is-no-recovery.md). The quarantine covers every port that the survivor knew to be reserved or bound.

**Test:** `HistoryTest.RunningAloneIsARecoveryUnlessTheNodeStoppedAlone`.

**Cost:** The quarantine.

## Ports that the survivor never saw

Ports that the other two reserve after they have lost the survivor are in no state that it has. On real processes,
with a cut of 6 s at 10,000 connections a second, 702 of the next 30,000 connections took such a port. With a cut of 2 s, one did. It takes three faults:
the cut, and the loss of both other machines with their disks. The same holds for `ftnat recover` on the survivor and an empty node.

No rule can both prevent that and let the survivor open connections:

1. Two nodes must keep full service while the third is cut off (P5), so they may bind any port that was free at the cut.
2. The survivor receives nothing after the cut. So its state is the same whichever ports they bound, and also if they crashed at that moment.
3. Whatever port it gives a new mapping, there is thus a run in which that port is live.

| Option | Result |
| --- | --- |
| Refuse every new mapping during the quarantine | Built and dropped. No port was bound twice, but 0 of 30,000 connections opened, which lasts for 8,370 s by default. By step 2 it would apply to every survivor, also when nothing was lost |
| Quarantine whole blocks, as 0.2.0 did | Not built. The survivor then takes free blocks, of which the other two took some. That trades collisions within one subscriber for collisions between two |
| Set blocks aside that only a lone node may take | Not built. Each active subscriber needs one, so a group would lose that share of its pool for good, against step 1 |

### The second attempt: an order instead of a partition

The proof allows a rule that fails only when the pool is crowded. An address now takes its blocks in its lower half until it is 40% full. A recovery that
finds only one state sets `has_unknown_ports` for its quarantine, and subscribers then take a block in the upper half, up to the spare limit. So no port is bound twice
on an address that stayed under 40% until the other two were lost, as long as its upper half lasts.

One run each of the same script, with 4,096 inside addresses:

| Rule | 32 addresses (13% full): bound again, opened | 8 addresses (51% full) |
| --- | --- | --- |
| Before | 721 of 30,011 | 731 of 29,976 |
| Prototype: lowest free block beyond one half, the survivor from the top down, and old blocks quarantined whole | 0 of 29,962 | 0 of 29,527 |
| Chosen | 0 of 30,007 | 176 of 29,924 |

The prototype was dropped. Its blocks are predictable above one half. And where spare blocks fill nine tenths of an address, it would refuse most subscribers for 338 s,
even if nothing was lost.

**Test:** `UnknownPorts.AnAddressUnderTwoFifthsFullBindsNoneOfThemAgain` binds 8,286 to 28,472 ports again without the flag.
`HistoryTest.OnlyARecoveryFromOneStateHasUnknownPorts` checks when it is set. `UnknownPorts.ExpectedFailureAFullerAddressRefusesNothingButBindsSomeAgain` shows what remains.

**Cost:** One bit of a port's entropy on an address under 40% full. After such a recovery, each subscriber holds one more block.

**Later finds,** by an independent tester (a model):

- A regression: [the further blocks exhausted an address](lone-start-exhausts-an-address.md). They now stop at a fill of 60%.
- Under 10% fill, 647 of 2,560 ports were bound twice after an upgrade, and 1,899 after an earlier lone run. The subscribers already had upper blocks, in which the other two reserved too.
  The survivor now prefers only blocks that it took after the recovery, and both runs bind none twice. `UnknownPorts.TheBlocksOfAnEarlierSuchRecoveryAreAvoidedToo` fails without that.
  Blocks that the other two take during an earlier such quarantine are in the upper half, and can still be taken again.

`ftnat lookup` calls the time of the cut uncertain. If either of the other disks survives, `ftnat recover` with it knows those ports.

### Is the remaining case a bug?

Row 1.2 of the round's list asks three things of a recovery from one state: avoid the likely ports in every kind of pool, keep serving, and report that P3 is not assured. All three hold (`UnknownPorts.*`, `has_unknown_ports` in the status, `ftnat_pool_has_unknown_ports`).
The three steps above show that a survivor which keeps serving binds a live port in some run at any fill, so the case is a limit. Only its threshold is a choice. The two sides need disjoint blocks without talking, so no order helps once their needs together exceed the address, which for equal needs is at 50%.
Between 30% and 50%, the prototype bought that with predictable blocks and with refusals after every such recovery. Remote hosts of GRE and ESP have no order at all, since the subscriber chooses them.
