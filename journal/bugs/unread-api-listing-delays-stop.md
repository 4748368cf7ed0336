# An API client that did not read delayed a stop by 30 s

- **Found by** a model, area: the fixes of the API.
- **Symptom.** SIGTERM beside an unread listing took 30.2 s, as in 0.5.0.
- **Cause.** The stop failed the pending write. The write of the error then waited for an event that the closed socket never had.
- **Fix.** After a failed write, each further one fails at once.
- **Test.** `OperationsApi.AClientThatDoesNotReadDoesNotDelayTheServersStop`.
- **Cost.** None.
