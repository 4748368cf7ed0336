# A reload did not list changes of boolean keys

- **Found by** a model, area: record and operator. Script: `open-record/reload_reports_no_change_for_pcp`.
- **Symptom.** `reload` and its dry run said "No change" while they switched `pcp` or `log_connections`.
- **Cause.** `collect_values` knew only numbers and strings.
- **Fix.** It has booleans too.
- **Test.** `SettingChanges.NameAChangeOfEveryKey` takes the keys from the formatted configuration, so it covers future ones.
- **Cost.** None.
