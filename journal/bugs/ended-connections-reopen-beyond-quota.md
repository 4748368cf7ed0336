# Ended connections opened again beyond the quota

- **Found by** a model, area: record. Script: `open-record/ended_connections_reopen_beyond_quota`.
- **Symptom.** 500 flows survived a reload to quotas of 10 and `connections --end`.
- **Cause.** Only an insertion checked the quotas. A new row on a mapping whose connections were all ended skipped the port quota too.
- **Fix.** Every opening checks the quotas, without counting its own row. A mapping whose other rows are all ended counts as a new one. The same holds for a PCP MAP on an ended or expired row.
- **Test.** `Admission.EndedConnectionsOpenAgainOnlyWithinTheQuotas` and `AdmissionProperty`.
- **Cost.** A subscriber that is above its quota opens nothing until the ended rows are removed, for up to 2.5 s.
