# The access log omitted most lookups of a batch

- **Found by** a model, area: audit and operator. Script: `open-audit/api_lookups_are_not_logged`.
- **Symptom.** Of 30 lookups, 20 were logged, and another client's next one was not.
- **Cause.** The lines passed the log's limit on similar messages. A subject was cut at 255 bytes, and the line lacked the request's members.
- **Fix.** `log_access()` bypasses the limit. A request whose line does not fit the queue gets 503. The line has the whole subject, and the members as escaped JSON.
- **Test.** `OperationsApi.LogsEveryLookupWithItsMembers`.
- **Cost.** A log that is blocked for 1,024 lines stops the API's lookups and changes. The admin socket still works.
