# An interrupted reload on a paused replica undid a confirmed one

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** Once the replica resumed, denied connections passed.
- **Cause.** The node looked for its client only after a refusal.
- **Fix.** It looks before each attempt, and again before the last message of a forwarded request.
- **Test.** Only the tester's script.
- **Cost.** None.
- **Remains.** A pause of microseconds' width between that check and the send, if the peer keeps the channel that long.
