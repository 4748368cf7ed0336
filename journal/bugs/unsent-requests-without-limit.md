# The requests that a link cannot take had no limit

**Found by** reading the code.

**Symptom and cause.** While the connection to the primary was full, `RequestRelay::unsent_requests_` took every message of the workers, which keep sending hints and new requests.

**Fix.** It has the 16 MiB limit of the other request queues. A request that finds it full expires at its holder, long before its turn would have come.

**Test.** `WorkerTest.BoundsTheRequestsThatItsLinkCannotTake` fails without the fix.
