# An earlier group's audit backup, copied back, leaves the current group a gap (open)

- **Found by** an independent tester (a model), area: operator. Rank 3.
- **Symptom.** Lookups of the blocks that the current group had allocated before the copy are uncertain and name nobody, although the records are on disk.
- **Cause, from reading.** The backup's `group.json` replaces the current one, so both groups' files move to the earlier group's archive.
- **No fix was tried,** for lack of time. The files whose branch precedes the current group's could move back.
- **Test.** `tests/known_bugs/restored_backup_misfiles_current_trail`, which is expected to fail.
