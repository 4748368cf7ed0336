# An active IPv6 host escaped its class's deny rule

- **Found by** a model, area: features. Script: `open-features/active_ipv6_host_escapes_class_rule`.
- **Symptom.** After a reload from /56 to /64 subscribers, a host with a connection opened new ones despite a deny rule for its /64. It would also have outlasted the removal of its inside prefix.
- **Cause.** The class came from the first address of the host's old subscriber.
- **Fix.** `NatState::find_connection_class` gives the host's own class if its subscriber's prefix is shorter than the configured one. That class selects the rules, the filtering, the timeouts and the connection records. The pool and the quotas stay the old subscriber's, who holds the blocks.
- **Test.** `Admission.AHostOfAnOldSubscriberOpensConnectionsUnderItsOwnClass`.
- **Cost.** A second read of the prefix's row for each IPv6 opening.
