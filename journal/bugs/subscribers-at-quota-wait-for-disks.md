# Subscribers at their port quota wait for the disks

- **Found by** a model, area: full size. Script: `open-fullsize/subscribers_at_quota_wait_for_disks`.
- **Symptom.** Their connections after an expiry wait for two disks, which prolonged a crash's outage to 60 ms.
- **Cause.** A subscriber reserves no more ports than its quota has left, and drops those of a spare block once another block has a free port.
- **Fix.** None: the bug is open. [A margin of reserved ports](../reservation-margin.md) ended the waits, but [exhausted pools](margin-exhausts-pool.md) and was removed.
- **Test.** The script in `tests/known_bugs`, which is expected to fail. `DiskWaits.DISABLED_PrintsTheWaitsAndTheBlocks` counts the waits.
