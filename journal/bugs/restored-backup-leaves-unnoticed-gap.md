# A restored backup left a gap that the node did not notice

- **Found by** an independent tester (a model), area: operator's tools.
- **Symptom.** A backup's shorter version of a file overwrote the sealed one. The node reported no gap, and filled it only at a restart.
- **Cause.** The spans of sealed files were cached by path alone.
- **Fix.** The key has the size too, so the next listing reads the file again and the backfill closes the gap.
- **Test.** `ImpliedReleases.AListingNoticesThatABackupHasShortenedASealedFile`.
- **Cost.** One `stat` for each file in a listing.
