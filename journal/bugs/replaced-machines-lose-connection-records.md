# Three replaced machines lost all connection records

- **Found by** a model, area: operator, as D7 of `open-operator/FINDS.md`.
- **Symptom.** After each machine of a group had been replaced in turn, each from `protected`, no node had the earlier records.
- **Cause.** Nodes did not copy connection records. A step in the manual and an alert were the first remedy.
- **Fix.** Every replicated node runs the backfill that a fleet's members have, and `ftnat status` warns while it lasts.
- **Not changed.** `protected` does not wait for it: a copy can take hours, a peer of 0.5.0 never answers, and each record is on two other nodes meanwhile.
- **Test.** `OperationsReports.ConnectionRecordsOutlastTheReplacementOfEveryMachine`.
- **Cost.** A returning node also copies the records of its absence, with at most half of the disk's time.
