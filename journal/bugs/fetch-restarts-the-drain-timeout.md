# Each fetch of a peer restarted a stop's drain timeout

- **Found by** the simulator (seed 731000066 at d399754f), and traced by a model, area: group.
- **Symptom.** A node was still running 1.7 s after it was asked to stop, although its peers' two fetches had taken under 30 ms.
- **Cause.** It received no batches, so it could not finish its drain and needed the whole timeout of 750 ms. A stop waits for a peer's fetch, and that wait reset the timeout's start. A peer that restarted more often than every 750 ms could hold it for 20 s.
- **Fix.** The wait suspends the timeout. A node that has not begun to drain still gets all of it, and so does one that has handed over since.
- **Test.** `RestartTest.APeersFetchSuspendsTheDrainTimeoutAndDoesNotRestartIt`, which failed first. The seed passes at d399754f with this change. The checker is unchanged.
- **Cost.** None.
