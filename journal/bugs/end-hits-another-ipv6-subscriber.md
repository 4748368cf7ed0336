# `connections --end` ended another IPv6 subscriber's connection

- **Found by** a model, area: record (`end_hits_another_ipv6_subscriber`).
- **Symptom.** The command waited behind removals of forwards. Meanwhile the listed connection expired, and another subscriber's host got its slot and used the same ports and server.
  The command listed the first connection, ended the second, and exited with 0.
- **Cause.** The queued keys named a host by its slot's ID, which nothing pins. So did the keys that a forwarding node repeats to the next primary.
- **Fix.** A `ConnectionKey` has the host's address, and the step that ends the connection resolves and pins it. A forwarding node takes the address from the announced line, so announcements are unchanged.
  Its repeated request puts the address after the key, in two entries that 0.5.0 reads as keys of the unused host slot 0, and skips.
- **Tests.** `OperatorTaskTest.ATerminationSparesTheNextHostOfItsSlot`, `PendingTerminationsTest.*`.
- **Cost.** 16 more bytes for each queued key. During an upgrade, a primary of 0.5.0 still has the bug. A new primary refuses an IPv6 key that a node of 0.5.0 repeats after a takeover, so that command fails and must be repeated.
