# K12: closed connections keep the established timeout

**Found by** the project's [endpoint model](../tcp-subscriber-authority.md): 35 of 12,128, where the test accepted 0.5%.

**Cause.** The remote host's FIN acknowledged one of three or more SYN cookies, and the row has room for two.

**Fix.** On a row from the outside whose numbers are in doubt and have not advanced, a FIN needs only the right sequence number. A forged one has no effect until the subscriber closes too.

**Test.** `TcpRow.NoClosedConnectionKeepsTheEstablishedTimeout` accepts none in its 20,000 seeds, and fails for 11 without the fix.

**Still open.** 7 of 300,000 seeds fail, 2 of them among the 12,128 connections. In the five that I read, a re-anchoring hid or erased a FIN, mostly after retransmissions from over two windows back. The row cannot tell those from
another connection's segments, and keeping that one's FIN would cut a half-closed connection. `TcpRow.AReanchoringCanHideAFin` is the expected failure. The conversion of format-2 handshakes is unchanged.
