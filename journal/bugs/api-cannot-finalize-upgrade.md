# Two paths of the API always failed

- **Found by** a model, area: audit. Script: `open-audit/api_cannot_finalize_upgrade`.
- **Symptom.** `/v1/upgrade_status` and `/v1/finalize_upgrade` returned 500.
- **Cause.** They have no `requestBody` in `openapi.json`, and the server required one.
- **Fix.** An operation without it has no members.
- **Test.** `OperationsApi.ServesEveryPathThatItLists`, which takes the paths from that file.
- **Cost.** None.
