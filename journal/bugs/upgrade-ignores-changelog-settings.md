# The upgrade from 0.4.0 ignored the keys that the changelog asks for

- **Found by** an independent tester (a model), area: upgrade. Script: `open-upgrade/upgrade_ignores_changelog_settings`.
- **Symptom.** GRE and ESP passed despite the file's deny rules, and the MSS was rewritten despite `max_tcp_mss`. The changelog also lacked a step for allow rules that now admit hairpins (`upgrade_admits_denied_hairpins`).
- **Cause.** 0.4.0 cannot reload those keys, a start applies no file, and the procedure had no reload.
- **Fix.** The first primary's policy batch takes them from its file, and the procedure ends with a reload. The hairpins got only the missing step. See [the design](../file-or-group-settings.md).
- **Test.** `test_the_first_primary_logs_the_keys_that_the_old_format_lacks` in `tests/migration/test_upgrade.py`.
- **Cost.** With such rules, the upgrade resets the rules' counters, and their exceptions apply only after the reload.
