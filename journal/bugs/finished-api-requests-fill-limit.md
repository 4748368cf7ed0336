# Finished API requests counted toward the limit for 30 s

- **Found by** a model, area: the fixes of the API.
- **Symptom.** Of 60 sequential requests from Python's client, 28 got 503. The fix of the oversized body had caused that.
- **Cause.** After a close without TLS's close_notify, the server waited for an EOF that Asio's edge-triggered reactor had already consumed, and kept the request's slot.
- **Fix.** A request ends with its response. The listener's thread then discards the input with plain `recv`, until the client closes.
- **Test.** `OperationsApi.AFinishedRequestDoesNotCountTowardTheLimit`.
- **Cost.** None.
