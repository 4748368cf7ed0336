# K13: an overloaded, deposed primary drops its successor's connections

**Found by** the project's notes.

**Symptom.** The primary's link thread stalled, and first packets filled its hold queue. It then dropped 100 of 100 packets of connections that its successor had opened.

**Cause.** A worker with a writable epoch refused any packet without a row at once, as if its rows could not be stale.

**Fix.** Only a SYN is refused at once. Other openings wait for a read barrier, as on a replica. In the port's buffers they would overflow the hold queue and prolong the
overload, so the `HoldQueue` keeps copies, up to 8,192 for each worker. Beyond that the queue is full, and the packet is dropped as `overload`.

**Test.** `WorkerTest.AnOverloadedPrimaryPassesAConnectionThatItsNextBarrierShows` fails without the fix. The script that showed the bug, and its control, pass.

**Cost.** A copy and a second look-up for each refused UDP or ICMP opening, and up to 16 MiB for each worker during an overload.
