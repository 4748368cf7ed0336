# A connection that had emitted nothing opened against a reloaded deny rule

**Found by** an independent tester (a model), area `core`. Rank 2.

**Symptom.** Two disks hung for 1.5 s, and 84 of 100 SYNs to port 25 were dropped. A reload denied port 25 and exited with 0. All 84 retransmissions left.

**Cause.** The dropped SYNs had left rows with `kWaitsForDisk`. The next packet cleared that flag and passed as a packet of an existing connection.

**Fix.** Before it clears the flag, the primary checks the firewall and the exemption again, in the direction of the row's first packet. If either refuses, it drops the packet and logs an ordinary
termination, so that later packets are judged as first ones. Replay skips the check, so the log format is unchanged and earlier logs give the same state. An allowing rule gets no second hit.

**Tests.** `WaitingRow` in `tests/recovery`, which also replays each log, and `waiting_row_escapes_deny_rule`.

**Cost and limits.** One more firewall lookup for each connection that waited for the disks; not measured. A row without the flag counts as an existing connection even if its first frame expired,
as when `wait_for_disk` or a stalled replica delays its batch, or a hairpin's other row waits.

**Undone and restored.** The fix was reverted once, as the suspected cause of a failure of `BurstProperty` under ASan. It cannot be: that test has no firewall rule, no exemption and no reload,
so the second check always passes there and changes nothing. The failure proved intermittent.
