# After a rollback, `lookup` denied a port that the discarded run had used

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A group was stopped, copied, started at once, and later put back to the copies. For a port that the discarded run had used within 1.25 s of the stop, `lookup` was certain of "no subscriber", in 3 of 4 runs.
- **Cause.** A stop's uncertain period began only after 1.25 s, so that the stopped run's last packets had a certain holder. But a restart takes about 0.5 s.
- **Fix.** A stop of over 1.25 s is uncertain from its start. Only a holder that still has the port 1.25 s after the restart stays certain for the first 1.25 s.
- **Not chosen.** Delaying each start until 1.25 s after the stop, which would prolong every restart and not cover 0.3.0's.
- **Test.** `AuditFork.AtTheStartOfALongStopOnlyAContinuingHolderIsCertain` fails without the fix. The tester's script then passed twice, with five attempts each.
- **Cost.** "No subscriber" and listings are uncertain for 1.25 s more at each such stop.
