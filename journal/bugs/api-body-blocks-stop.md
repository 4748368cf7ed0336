# A body of 3 MB blocked the API and the stop

- **Found by** a model, area: audit. Script: `open-audit/api_body_blocks_stop`.
- **Symptom.** The body `[{},{},...]` got no response, and the primary still ran 60 s after SIGTERM.
- **Cause.** nlohmann::json with a callback takes quadratic time for an array of objects, and the check of the depth let depth 1 pass.
- **Fix.** The parse ends at the first array, nested object or unknown member.
- **Test.** `OperationsApi.RefusesInvalidRequestsWithTheirCause`.
- **Cost.** None.
