# Subscribers at their port quota wait for the disks

- **Found by** a model, area: full size. Script: `open-fullsize/subscribers_at_quota_wait_for_disks`.
- **Symptom.** Their connections after an expiry wait for two disks, which prolonged a crash's outage to 60 ms.
- **Cause.** A subscriber reserves no more ports than its quota has left, and drops those of a spare block once another block has a free port. Two sets cover only two groups, and the free ports of a busy subscriber are spread over many.
- **Fix.** Partial. From format level 1, the unbound ports of a nearly full group are [reserved implicitly](../implicit-reservations.md), which takes no block. With syncs of 20 ms, 8 of 670,000 connections of the simulated
  reference load wait instead of 50. A subscriber whose only free ports have unsynced expiries still waits, as P3 requires. [A margin of reserved ports](../reservation-margin.md) ended the waits, but [exhausted pools](margin-exhausts-pool.md) and was removed.
- **Test.** `ImplicitReservations.TheLastPortsOfAllBlocksNeedNoSyncAndNoOtherBlock` fails without the fix. The script in `tests/known_bugs` and `ImplicitReservations.ExpectedFailureASubscriberAtItsQuotaWaitsAfterAnExpiry`
  show what remains. `DiskWaits.DISABLED_PrintsTheWaitsAndTheBlocks` counts the waits.
- **Cost.** A recovery quarantines 0.2% more ports at the reference load, and a seventh more at worst.
