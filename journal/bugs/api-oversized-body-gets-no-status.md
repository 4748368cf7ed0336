# A client that sent an oversized body whole got no status

- **Found by** a model, area: specs. Script: `open-specs/api_oversized_body_gets_no_status`.
- **Symptom.** Python's client got an SSL error instead of 413.
- **Cause.** The server closed the socket with unread input, which resets the connection.
- **Fix.** It discards the input until the client closes, for at most the transfer timeout.
- **Test.** `OperationsApi.AnswersAnOversizedRequestThatIsSentWhole`.
- **Cost.** None.
