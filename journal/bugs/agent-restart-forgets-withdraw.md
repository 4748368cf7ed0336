# An agent's restart forgot a failed `withdraw`

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A removed shard's routes stayed.
- **Cause.** The pending call was only in memory.
- **Fix.** It is stored in `.withdrawals.json`, and runs with the restarted agent's `route_hook`.
- **Test.** `test_a_failed_withdrawal_is_repeated_and_a_stop_is_reported`.
- **Cost.** None.
