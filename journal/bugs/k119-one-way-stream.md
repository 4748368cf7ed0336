# K119: a one-way inbound UDP stream is never steady

**Found by** an independent tester (a model), area `record`.

**Symptom.** Each packet went to the primary and waited for a commit, so a cut lost it.

**Cause.** A steady packet needed the flag that the subscriber has sent, although only an outbound packet can set it.

**Fix.** An inbound datagram no longer needs it.

**Test.** `Connection.AOneWayInboundStreamIsSteadyUntilItsDeadline`.
