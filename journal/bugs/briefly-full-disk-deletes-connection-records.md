# A briefly full disk deleted all of a node's connection records

- **Found by** an independent tester (a model), area: audit and operator. Script: `open-operator/early_record_removal_raises_no_alert`.
- **Symptom.** After such a moment on each node in turn, 13,012 of 52,822 records were on no node. No alert fired for that, for the size limit, or when three replaced machines had lost all records.
- **Cause.** A node removed files until a tenth of the disk was free, even if that could not be reached, and counted nothing.
- **Fix.** The records return the space over 64 minutes, and only if that can restore the tenth. Meanwhile new records replace old ones. `FtnatConnectionRecordsRemovedEarly` fires for each early removal, and `FtnatConnectionRecordsMissing` for a node without the group's older files, which the manual now says to copy. The nodes still do not copy them by themselves.
- **Test.** `ConnectionRecords.OtherFilesTakeTheRecordsSpaceOnlyGraduallyAndIfThatRestoresATenth`, `AlertRules.EachLossOfConnectionRecordsFires`.
- **Cost.** If other files fill the disk for good, the state gets its space back within about an hour instead of at once.
