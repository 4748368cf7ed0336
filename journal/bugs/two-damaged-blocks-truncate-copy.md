# With an unlogged class, a copy of connection records ended at a damaged block

- **Found by** a model, area: pool (`two_damaged_blocks_truncate_copy`).
- **Symptom.** Both peers had one flipped bit, in different blocks of one file. The replaced node got 150 or 250 of 400 records.
- **Cause.** Only a file's first block lists the unlogged subscribers, so each segment began there, and the copy cut it at the same damaged block again.
- **Fix.** Each run of intact blocks of a damaged segment becomes a file, whose first block gets the list. If the list itself is damaged, those blocks are stored without one, and prove no absence.
- **Test.** `ConnectionRecordCopy.TheBlocksAfterADamagedOneKeepTheirListOfUnloggedSubscribers`.
- **Cost.** A damaged segment, at most 256 MiB, is written twice.
