# A segment behind a refused SYN got no RST

- **Found by** a model, with `BurstProperty` and all features.
- **Symptom.** A SYN ended its obsolete row. The next segment of the same burst was dropped as `tcp_no_state` without the RST that the translator sends.
- **Cause.** The segment was steady on the worker's rows, and kept that verdict's leg when it followed the SYN to the primary. A refusal with an outbound leg is taken for a hairpin's inbound one, which gets no answer.
- **Fix.** The worker clears the route when it sends the request.
- **Test.** `AllFeatures/BurstProperty`, seeds 1000, 1003 and 1006 at the time.
- **Cost.** None on the steady path.
