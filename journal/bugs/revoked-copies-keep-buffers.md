# After a takeover, a survivor dropped held packets as `no_buffer`

**Found by** an independent tester (a model), area `core`.

**Symptom.** During a takeover, 3,000 connections each got a RST and then an ACK. A surviving replica dropped 5,824 of the 8,000 packets that it held, including those of unrelated flows.

**Cause.** A frame of [the hold queue's overflow](k117-held-streams.md#a-slow-switchover) got a buffer before its provisional verdict was confirmed. If it then needed the primary, it kept
that buffer, and later queued behind other copies. A ring's queue has 128 such buffers, so those copies blocked every release for 100 ms, and were then dropped.

**Fix.** A copy gets its buffer only when it is about to leave.

**Test.** `OverflowRelease.CopiesWhoseVerdictsAreRevokedKeepNoBuffer` fails without the fix. The tester's script lost nothing in three runs.

**Cost.** None.
