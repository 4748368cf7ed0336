# One subscriber's full block ended its neighbors' quarantine

- **Found by** a model, area: recovery. Script: `open-recovery/neighbor_ends_deterministic_quarantine`.
- **Symptom.** After a power loss, one subscriber of a deterministic address filled its own block. 2 to 8 of another subscriber's 10 lost TCP connections then had their port bound again.
- **Cause.** `reclaim_blocks` ended the quarantine of every block of the address, although no other assigned block can go to the refused subscriber.
- **Fix.** It ends that of the refused subscriber's own assigned block, and of the overflow blocks.
- **Test.** `QuarantineAtLevel.AFullAssignedBlockEndsNoQuarantineOfItsNeighbors` bound 76 of 100 ports again before.
- **Cost.** None.
