# One reload undid another without listing it

**Problem.** Two concurrent `reload` requests each added a static mapping. The later one removed the other's, as a whole file must, but in 5 of 5 trials neither reply listed that.
The list came from a separate request before the change.

| Option | Verdict |
| --- | --- |
| Let the primary compute the list when it applies the file | After an election, a repeated request finds no change left and would list nothing |
| Fail the later request | Two operators who reload the same file would see errors |
| Send the digest of the compared settings with the change; if the primary has others, compare again | Chosen |

The same check is open to clients as `expected_settings_digest`, without the retry. That is what a read-modify-write client needs: a listed loss is still a loss.
A policy's batch index would be a cheaper token, but it also changes when an address retires.

**Tests.** `OperationsDelayedRequest.AReloadListsTheChangeOfAnotherOneThatItUndoes` and `OperationsReload.ARequestWithAnOutdatedDigestAppliesNothing`.
