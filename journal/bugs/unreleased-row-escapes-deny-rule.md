# A connection that has emitted nothing escapes a reloaded deny rule

**Found by** an independent tester (a model), area: the fixes of held requests and snapshots. Rank 2. **Open.**

**Symptom.** With `wait_for_disk`, all disks hang for 1.5 s, and 100 SYNs are dropped at the hold limit. A reload then denies their port and exits with 0. All 100 retransmissions leave; without the earlier SYNs, none does.

**Cause, from reading.** A SYN with a reserved port inserts a row without `kWaitsForDisk`. The row commits although the frame has expired, and only rows with that flag are judged again.

**Designs that were rejected,** none of them implemented. Only a frame's holder knows whether it left, and the row is the same either way.

| Design | Why not |
| --- | --- |
| Judge every repeated, unanswered SYN again | With no fault, a reload then changes the verdict of a flow that has emitted. `WaitingRow.AnEmittedSynIsRepeatedDespiteANewDenyRule` forbids that. UDP and ICMP stay open |
| End or flag the rows whose batch is unreleased at the hold limit | A later frame of the row may still be held, and a replica may release the batch before the primary knows. That flow would then break (P2). A flag also needs a new log record |
| Insert with `kWaitsForDisk` while the disks are late | The rows from the start of a hang still escape, and slow disks cost each new connection two syncs within one hold limit |
| Log each connection's first emission | A second record for every connection, and a holder's crash loses it |

**Test.** `tests/known_bugs/unreleased_row_escapes_deny_rule`.

**Checked again for 0.5.0, and left.** The rule in force did admit the connection's first packet, and the packet was then lost, which P4 allows. No endpoint can tell that from a SYN that left before the reload and
was lost on the next link, whose retransmission passes too. So the outcome is that of a run without a fault, while each design above can break a flow that has emitted. `connections --end` ends such rows.
