# A hung collector's `shutdown()` counted as read

- **Found by** an independent tester (a model), area: connectors.
- **Symptom.** 0 of 32 allocations arrived, with no error.
- **Cause.** `shutdown()` sends a FIN despite unread data.
- **Fix.** A close that takes over 5 s counts as a failure, unless the previous one was late too.
- **Test.** `CollectorSenderTest.LateClosesRepeatABatchOnce`.
- **Cost.** A collector that becomes slow gets the unsettled events once more. One that hangs in this way twice in a row cannot be told from it.
