# `ftnat export` omitted the holdings that a recovery restored

- **Found by** an independent tester (a model), area: operator's tools.
- **Symptom.** A collector that the command had filled, with exit code 0, named the subscriber of 0 of 21 packets after a recovery had undone their blocks' releases.
- **Cause.** The recovery's winner exports every holding again from its rows, and no trail has those events.
- **Fix.** After a recovery that abandoned a history, `--since` derives the same events from the trail, and `--holdings` repeats the older holdings with that time. Deriving only the differences from the lost branch would read less, but misses a holding that an earlier recovery or another group had ended.
- **Test.** `ImpliedReleases.RandomRestartsRecoveriesAndNewGroups`, whose collector no longer gets the repeats from the test, and `AHoldingThatARecoveryRestoresIsSentAfterItsLostRelease`.
- **Cost.** `--since` reads the whole earlier trail for each such recovery in its period. `--holdings` sends up to twice as many events.
