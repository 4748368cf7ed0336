# A discarded file could bring back an older one

- **Found by** its fixer (a model), while reading for [another fix](emptied-etcd-skips-restart-checks.md). Only the test below has shown it.
- **Symptom.** If an agent with an outdated copy was the first to discard a file in an emptied etcd, that copy replaced the file in force.
- **Cause.** It wrote its copy with a version above the discarded file's, so that processes which had adopted that file would give it up.
- **Fix.** No member or gateway runs a file that has no placement, so the copy keeps its version. An agent that has adopted the discarded file gives it up anyway.
- **Test.** `EmptiedEtcd.ADiscardedFileDoesNotMakeAnOutdatedCopyTheNewest`.
- **Cost.** None. A restored etcd has a placement, so there the version still rises. The `apply` then exits with 1, and the next one restores the file.
