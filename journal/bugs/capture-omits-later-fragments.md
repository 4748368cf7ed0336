# A subscriber's capture omitted later fragments

- **Found by** a model, area: audit. Script: `open-audit/capture_omits_later_fragments`.
- **Symptom.** `capture --inside` lacked every later fragment on the outside, and reported no missed packet.
- **Cause.** A frame on the outside gets its subscriber from its port, which a later fragment lacks.
- **Fix.** While a capture runs, a node remembers the ports of first fragments for 2 to 3 s. Filters by port use them too.
- **Test.** `WorkerTest.ACaptureOfASubscriberHasItsLaterFragmentsOnBothSides`. `WorkerTest.ExpectedFailureACaptureOmitsAFragmentWhoseFirstOneIsAtAnotherNode` shows the rest.
- **Cost.** 128 KiB a node. An inbound fragment that arrives over a second before its first one, or at another node, still has no subscriber.
