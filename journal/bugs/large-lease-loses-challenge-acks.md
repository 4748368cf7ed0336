# With a long election timeout, a node's fault let stray RSTs end connections

- **Found by** a model, in the release's check of the promises: `large_lease_loses_challenge_acks`. Rank 1. 0.5.0 has it too.
- **Symptom.** With `lease_ms = 200`, as in `packaging/fleet-local.toml`, a replica whose peer TCP was blocked emitted challenge ACKs, and all of those connections ended. From 500 ms, a cut and a crash did the same.
- **Cause.** `LostReportDetector` counts in read leases, but took two of its inputs from limits of twice the election timeout. So a node withdrew without ever being degraded, which looks like a clean stop, and a silent one counted as answering until the RSTs had left the samples.
- **Fix.** Both limits are at most half a read lease. With `lease_ms` above 125, a late node is therefore degraded after 250 ms, earlier than before.
- **Test.** `LongElectionTimeoutTest`, of which five cases failed first. The script passes in both variants.
