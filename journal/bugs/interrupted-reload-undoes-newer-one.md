# An interrupted reload on a paused replica undid a confirmed one

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** Once the replica resumed, denied connections passed.
- **Cause.** The node looked for its client only after a refusal.
- **Fix.** It looks before each attempt, and again before the last message of a forwarded request.
- **Test.** Only the tester's script.
- **Cost.** None.
- **That was not enough:** the request itself [can be delayed](delayed-request-undoes-later-one.md).
