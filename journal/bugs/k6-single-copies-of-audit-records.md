# Audit records on one disk, or on none

- **Found by** the project's journal ([audit-branches.md](../audit-branches.md)); the manual states both cases.

## A stop with a full disk kept 500,000 of up to 4 million records

- **Cause.** The reserve had a fixed 16 MiB.
- **Fix.** It grows with the trail, up to 144 MiB, which takes the whole queue. A small installation keeps the small file.
- **Test.** `AuditMaintenance.TheReserveGrowsWithTheTrail`.
- **Cost.** Up to 128 MiB more of each disk.
- **Remains.** Records beyond the first 500,000 may not fit if they exceed the whole earlier trail, or if the disk never had 1.2 GB free.

## After both replicas fetch, the skipped records are on one disk

Not changed. Both replicas lacked those batches, so the records were on one disk before the fetch too, and no design avoids the time of one copy.
The backfill begins 10 ms after the fetch, and the status is `degraded` until it ends. Refusing service meanwhile would protect no record.
