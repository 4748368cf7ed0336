# A reading of the counters could be below an earlier one

- **Found by** the project's promise test, as a part of K29.
- **Symptom.** `counters` and `subscriber` on one node showed less than another node had just shown. A bill is the difference of two readings.
- **Cause.** The read barrier waits for the rows, but another thread adds up the counts. A reading could also have the counts of a batch that then did not commit.
- **Fix.** Both commands wait until the counters have every applied batch, and answer once that batch is committed.
- **Test.** `OperationsLinkStall.AReplicasLateDispatcherGivesNoReadingBelowThePrimarys`. Without a stalled thread, 0 of 900 readings decreased before the fix too.
- **Cost.** 900 readings of 64 subscribers took 4.3 s instead of 3.9 s, in one run on a busy host. A node whose `dispatch` thread is stalled for 5 s now fails the command.
- **Not fixed.** With `output_commit = "all"`, a frame that expires is still counted. Its count must be committed before it leaves, so taking it back needs a new kind of record.
