# An abandoned reload undid a confirmed one

- **Found by** an independent tester (a model), area: core.
- **Symptom.** The primary's `operator` thread stalled, and a reload hung and was killed. A corrected file was confirmed on another primary. When the role returned and the thread resumed, the first file applied.
- **Cause.** A queued request took its epoch only at its turn, and a handler repeated its request after its client was gone.
- **Fix.** A request belongs to the term in which it was submitted. No request is repeated once its client is gone or the node stops, and a switchover for at most 6 s.
- **Test.** `OperatorTaskTest.ARequestOfAnEarlierTermIsRefused`, `AdminServerTest.AHandlerLearnsThatItsClientIsGone`.
- **Cost.** None.
