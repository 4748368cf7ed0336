# The copy of connection records spread damage, and lost the newest at a full budget

- **Found by** an independent tester (a model), area: the fixes of records (`copy_spreads_damaged_records`, `full_budget_loses_newest_records`). No release had the copy.
- **Symptom.** One bit flipped on a node, and its two peers were replaced: all three then had the damaged block, and `lookup --remote` found 0 to 6 of 200 connections.
  With the records at `max_connection_records_mb`, a node's absence and two replacements lost the records of that absence, while older ones stayed.
- **Cause.** The copy checked only the blocks' headers. And it stopped at a full budget, which is the steady state, instead of displacing older files.
- **Fix.** The receiver verifies each block, keeps the segment up to the first damaged one, and leaves that block to the other peer. A segment is copied if it fits beside the files that are newer.
- **Test.** `ConnectionRecordCopy.ABlockWithADamagedRecordIsTakenFromTheOtherPeer` and `AtAFullBudgetNewerRecordsDisplaceOlderOnes`. Both failed first.
- **Cost.** Each copy is decoded once. At a full budget, each segment lists the directory.
