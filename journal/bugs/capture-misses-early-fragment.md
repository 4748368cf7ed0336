# A capture missed a fragment that preceded its first one

- **Found by** a model, area: audit, as the remainder of `open-audit/capture_omits_later_fragments`.
- **Symptom.** A filter by subscriber or port omitted an inbound fragment that arrived before the one with the ports, and reported no missed packet.
- **Cause.** A worker decided on each frame as it arrived.
- **Fix.** A worker also copies a later fragment whose ports it does not know, while its ring is under half full. The reading thread keeps it for 1 to 2 s, and writes it if another fragment of its datagram matches.
- **Test.** `WorkerTest.ACaptureOfASubscriberHasAFragmentThatPrecedesTheFirstOne`.
- **Cost.** Up to about 4 MiB for each running capture. A fragment that reaches another node than the first one is still missed.
