# K115: a simultaneous open keeps the transitory timeout

**Found by** an independent tester (a model), area `packets`.

**Symptom.** With the remote host's SYN first, the connection ended after 270 s of idle time.

**Cause.** The inbound SYN-ACK that completed the handshake changed the timeout class, but was not allowed to extend the deadline.

**Fix.** The segment that completes a handshake always extends it.

**Test.** `Tcp.SimultaneousOpenIsEstablishedInEveryOrder`.
