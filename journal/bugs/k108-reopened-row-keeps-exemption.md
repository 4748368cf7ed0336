# K108: a reused 5-tuple ignores a reload of `exempt_destinations`

**Found by** two independent testers (models), areas `packets` and `record`.

**Symptom.** After a reload removed an exemption, a SYN on the 5-tuple of a closed connection left with its inside address. Each SYN refreshed the row, so that never ended.

**Cause.** A SYN that reopens a live row was judged by the firewall and the connection rate, but inherited the row's translation unchecked.

**Fix.** `Transaction::plan_reopening` compares the row's exemption with the policy. On a difference an outbound SYN ends the row and is dropped, and
the client's retransmission gets a new row. An inbound SYN for a formerly exempt row is dropped, and ends nothing, since it may be forged.

What else is cached from the policy:

| Where | What | Invalidated by |
| --- | --- | --- |
| Row | Exemption | This fix; `admit_outbound` for an expired row |
| Row | Hairpin | No longer cached ([K109](k109-added-address-not-hairpinned.md)) |
| Row | Static mapping | A reload is refused while the mapping has connections |
| Row | Firewall verdict, connection rate | Judged again at each reopening |
| Row | Deadline | The next refresh |
| Row, subscriber | External address | Nothing while the row or a mapping exists: K33 and K120 |
| Held frame | Its route | Only its 750 ms limit: K111 |
| Fragment cache | A datagram's route | The datagram's end, or 5 s |
| Worker | Timeouts, MTUs | Each burst |

**Tests.** `Reload.ReopenedConnectionFollowsTheExemption`, `Reload.FormerlyExemptHostCannotReopenAConnection` and `Reload.EverySynIsJudgedByTheCurrentSettings`.

**Cost.** Such a connection opens about 3 s late, since its old row must first be removed.
