# A lone survivor bound ports twice

**Found by:** The project's manual, as a documented limit.

**How it showed:** A survivor that had been cut off for 5 to 34 ms bound 8 to 90 ports of the connections that it had missed.

**Cause:** Its start was no recovery, and so had no quarantine.

**Fix:** See [k56](k56-lone-start-is-no-recovery.md). The quarantine covers every port that the survivor knew to be reserved or bound.

**Test:** `HistoryTest.RunningAloneIsARecoveryUnlessTheNodeStoppedAlone`.

**Cost:** The quarantine.

## What remains, and why

Ports that the other two reserve after they have lost the survivor are in no state that it has. In `tests/known_bugs/lone_survivor_binds_port_twice`,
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

`ftnat lookup` calls the time of the cut uncertain. If either of the other disks survives, `ftnat recover` with it knows those ports.
