# Firewall rules did not match hairpins by inside addresses

**Problem.** A deny rule from one subscriber's inside address to another's let 2 of 2 hairpinned packets through. A hairpin is two inputs, and each had only the other subscriber's external endpoint.

| Option | Verdict |
| --- | --- |
| Give only the inbound leg the sender's inside endpoint | Needs no look-up, but leaves two holes. "Allow A to B, deny the rest" denies the outbound leg. In a hole punch, each inbound leg finds the row of the other side's outbound leg, so no rule sees both inside addresses |
| Judge once, at the inbound leg, and end the outbound row on a denial | A denied packet would bind a port and log three records |
| Replace the external endpoint by the inside one | Rules on pool addresses, the only way to deny hairpins until now, would silently stop matching |
| Look up the peer before the outbound leg; on each leg, the first rule that matches either endpoint decides | Chosen |

**Replay.** The peer belongs to another subscriber, whose lock the transaction does not hold, so replay could see another value. Logging it would take six bytes and a format change.
But a denied packet has no record, so replay skips the firewall for rows whose remote address is in the pool.

**Limit.** Only a row, a static mapping or a filter permission leads from an external port to the inside one. The first packet of a hole punch has none, and is judged with the receiver's
inside address and external port. That packet is never delivered; the one that answers it is judged with both inside ports.

**Cost.** With any firewall rule, a hairpinned packet takes up to two more locks on the primary, and a first packet two more rule look-ups. Not measured. Other packets pay one branch.

**Rules that can never match** are warnings, not errors: a file that has run must keep starting its nodes. Comparing all pairs of 32,768 rules is 500M comparisons, so the check asks the compiled
firewall for the first rule that matches a rule's lowest and highest packet, and tests only whether that one covers it. It is sound and incomplete.

**Tests.** The hairpin cases of `tests/conformance/firewall_test.cpp`, and `RuleWarnings`.
