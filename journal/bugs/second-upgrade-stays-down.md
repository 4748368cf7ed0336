# A second upgrade from 0.4.0 stayed down

- **Found by** an independent tester (a model), area: upgrade. Script: `open-upgrade/second_upgrade_stays_down`.
- **Symptom.** After an upgrade, the documented way back and another upgrade without a reboot, every node called its state rolled back.
- **Cause.** 0.4.0 does not update the run record, which still described the first attempt.
- **Fix.** The record has the last batch of the state that was migrated. An old state that ends later proves that the old release has run since, and clears the record. The same or an earlier state still counts as rolled back. A record without that batch, as 0.5.0 writes it, is kept, so the way back now also deletes the records.
- **Test.** `test_a_second_upgrade_from_version4_resumes_if_the_old_release_has_run` in `tests/migration/test_upgrade.py`.
- **Cost.** The record has 8 more bytes, which 0.5.0 ignores.
