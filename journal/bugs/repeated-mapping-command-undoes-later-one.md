# An interrupted `mapping` command took effect twice

- **Found by** a model, area: core.
- **Symptom.** A repeated `mapping remove` removed the forward that a later, confirmed `add` had given to another subscriber. A repeated `add` opened a removed port again.
- **Cause.** [The same as for a reload](interrupted-reload-undoes-later-reload.md).
- **Fix.** The same check.
- **Test.** `OperationsDelayedRequest.AnInterruptedAdditionDoesNotUndoALaterRemoval` and `AnInterruptedRemovalDoesNotUndoALaterAddition`.
- **Cost.** The same.
