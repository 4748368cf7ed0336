# The last file of connection records stayed open

- **Found by** an independent tester (a model), area: audit. Script: `open-audit/last_connection_file_is_never_finished`.
- **Symptom.** After `log_connections` was turned off, archiving missed that file, and it outlasted the retention.
- **Cause.** Only the next block closed a file.
- **Fix.** It is closed once no class has been logged for a second.
- **Test.** `ConnectionRecords.TheLastFileIsFinishedOnceNoClassIsLogged`. The original script moves all wall clocks by three days, which no longer expires a file. A copy with a retention of 17 s, which the group clock reaches too, passes.
- **Cost.** None.
