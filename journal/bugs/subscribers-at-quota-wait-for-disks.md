# Subscribers at their port quota waited for the disks

- **Found by** a model, area: full size. Script: `open-fullsize/subscribers_at_quota_wait_for_disks`.
- **Symptom.** Their connections after an expiry waited for two disks, which prolonged a crash's outage to 60 ms.
- **Cause.** A subscriber reserved no more ports than its quota had left, and dropped those of a spare block once another block had a free port.
- **Fix.** [A margin of reserved ports](../reservation-margin.md). The quota still limits the bound ports exactly.
- **Test.** `DiskWaits.SubscribersAtTheirQuotaDoNotWaitAndTakeOneMoreBlock`, `PowerLoss.BusySubscribersWithMarginsBindNoPortTwice`, and the script in `tests/known_bugs`.
- **Cost.** Such a subscriber holds one more block, or up to a tenth more, while its address is under three quarters allocated.
- **What remains.** The waits on a fuller address, in a deterministic pool, and with a block of over half the quota or of over 64 ports and a quarter of the mappings.
