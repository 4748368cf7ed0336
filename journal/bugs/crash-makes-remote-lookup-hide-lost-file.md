# After a crash, `lookup --remote` was certain of a period whose records were gone

- **Found by** a model, area: clients. Script: `crash_makes_remote_lookup_hide_lost_file`.
- **Symptom.** After one node's crash and the later removal or damage of its earlier file, 10 of 40 lookups of emitted connections exited with 1.
- **Cause.** A start reports its log again, in blocks of up to 65 s. The store removed the batches that it already had from such a block, but kept the time of the first one. So the new file claimed a period of which it had no batch.
- **Fix.** A block in memory knows each batch's time, and its period shrinks with its batches. In a file of 0.5.0, the first block proves nothing before its end, unless the preceding batches are there.
- **Test.** `ConnectionRecords.TheFileOfAStartClaimsNoTimeOfTheBatchesThatItRepeats`, `ConnectionRecords.SuchAFileOfReleaseZeroFiveProvesNothingBeforeItsFirstBlocksEnd`.
- **Cost.** Two bytes for each queued batch.
