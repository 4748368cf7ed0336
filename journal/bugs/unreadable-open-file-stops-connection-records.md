# One unreadable open file stopped all later connection records

- **Found by** an independent tester (a model), area: audit. Script: `open-audit/unreadable_open_file_stops_connection_records`, `open-audit/unreadable_file_stops_connection_export`.
- **Symptom.** After a crash the node stored and exported 0 of 500 later records, and no metric showed it.
- **Cause.** The listing threw before each write, and the queued batches counted as accepted.
- **Fix.** A file that cannot be read, repaired or removed is counted and skipped, and the next listing tries it again. A new file never truncates an existing one.
- **Test.** `ConnectionRecords.AnUnreadableOpenFileStopsNoLaterRecord`.
- **Cost.** None.
