# The export took a copied file of connection records for a damaged one

- **Found by** a model, area: upgrade (`copied_records_look_damaged`).
- **Symptom.** With an unlogged class, a node that had copied its gap from a peer logged `is damaged` when it exported a backlog. After a rollback, 0.5.0 skipped those records, and the collector lacked 1,378 of 1,623.
- **Cause.** The copy began with the peer's first block, for its list of unlogged subscribers, so two files had the same first batch. `ConnectionFeed` knew a file by that batch, and used an offset of one in the other.
- **Fix.** A copy begins with the first block that has a missing batch, and that block gets the list. The export knows a file by its whole name.
- **Test.** `ConnectionRecordCopy.TheCopyOfAGapBeginsThereAlthoughItsListOfUnloggedSubscribersIsEarlier` and `ConnectionRecords.TheExportDistinguishesTwoFilesWithOneFirstBatch`.
- **Cost.** With an unlogged class, such a gap is written twice.
- **Remains.** Two files can still have one first batch, if a gap begins within the peer's first block, or a fleet's member takes over a retired file. The export of 0.5.0 can misread those after a rollback.
