# A lone node's clock jump deleted its connection records

- **Found by** a model, area: operator.
- **Symptom.** A wall clock that was a year ahead for a second removed all 200 records.
- **Cause.** Expiry took the smaller of the batch's wall time and the node's, which are one clock without replication.
- **Fix.** [Records expire only if the group's clock agrees](../certainty-of-connection-records.md).
- **Test.** `ConnectionRecords.AWrongClockExpiresNoFile`.
- **Cost.** Records outlast the retention by the group's downtime.
