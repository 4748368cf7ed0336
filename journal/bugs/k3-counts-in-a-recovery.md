# A recovery lost the counts since the last snapshot

- **Found in** the project's journal and manual.
- **Symptom.** All three nodes were killed 2 s after the last packet, and the recovered counters lacked all 50,000 packets.
- **Cause.** With `output_commit = "dependency"`, the log on disk left the counts out.
- **Fix.** It keeps them, unless 2 MiB already wait for the disk, the disk is full, or the log is being kept for a failing audit trail. Reservations wait for the same writes, so the counts must not make a
  slow disk fall behind. The tester's script now loses 0 of 49,993.
- **Test.** `TrafficCountTest.ARecoveryFromTheDisksHasThoseSinceTheLastSnapshot`.
- **Cost.** Each disk takes up to 6 more bytes for each packet, 60 MB/s at 10 million packets a second, and a start after a crash reads them.

## What remains

A node that crashes loses the counts that no other node has yet. After a cut that was 11.8 ms of traffic, and in an overload it is the primary's backlog. No fix exists in this mode: a steady packet leaves
without waiting for any peer, so its count is on one machine until the link delivers it. `output_commit = "all"` waits, and loses none.
