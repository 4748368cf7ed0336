# A file with a read error was never repaired, and four small deviations

- **Found by** an independent tester (a model), area: operator's tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `EIO` from one sealed file, lookups exited with 4 and retention stopped, while the status was `protected` | An unreadable file was left alone, and still counted as coverage | A media error counts as damage. The file gets its name back if it later reads intact, so a transient error loses nothing | `AuditMaintenance.AFileWithAReadErrorIsAGapUntilItIsReadableAgain` |
| `*.damaged` files outlived retention | Nothing removed them | They go once a baseline is newer than their last write | `AuditMaintenance.ADamagedFileExpiresWithItsRecords` |
| A damaged journal was cut with no message | Sealing ignored the defect | It is logged and copied to `*.damaged` first | `AuditMaintenance.ADamagedJournalIsCopiedBeforeItIsSealed` |
| After damage to the open journal, a node's trail ended there until the next rotation, up to an hour later (seen in a random fault run while checking these fixes) | The writer went on appending behind the damage | The maintenance has the writer start a new file | `AuditMaintenance.TheWriterLeavesAJournalThatIsDamaged` |
| `+0100 PST` was accepted | Only abbreviations with one meaning were compared with the offset | Six ambiguous ones are compared with each of their meanings | The refusals in `tests/audit/wall_time_test.cpp` |
