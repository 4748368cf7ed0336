# A chunk's extension escaped the API's size limit

- **Found by** a model, area: audit. Script: `open-audit/api_chunk_exceeds_size_limit`.
- **Symptom.** 300 MiB in an extension grew the node by 295 MiB.
- **Cause.** The read buffer had no limit.
- **Fix.** It has one of 64 KiB.
- **Test.** `OperationsApi.AnswersAnOversizedRequestThatIsSentWhole`.
- **Cost.** None.
