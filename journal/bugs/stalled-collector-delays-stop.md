# A collector that had stopped reading delayed a stop

- **Found by** an independent tester (a model), area: clients.
- **Symptom.** The primary's stop took 2.1 to 2.7 s instead of at most 2 s.
- **Cause.** The sender's timeout at a stop was 2 s by itself. It began only after a pause of up to 0.5 s between two attempts, and after a TCP handshake of up to 2 s, which a full accept queue never answers.
- **Fix.** The timeout is 1 s, and includes the handshake. A stop ends the pause.
- **Tests.** `CollectorSenderTest.AStopWaitsOneSecondForACollector` and `AStopEndsTheWaitForAHandshake`; both failed before the fix.
  The slowest of six stops in `tests/known_bugs/stalled_collector_delays_stop` took 2.13 s before, 1.17 s after, and 0.12 s with a collector that reads.
- **Cost.** A slow collector gets less of its backlog before a stop. The rest stays due, for the next primary or the next start.
