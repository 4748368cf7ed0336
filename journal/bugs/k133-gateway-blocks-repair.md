# K133: a stopped gateway blocks another shard's repair, and a failed `withdraw` is lost

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** A lost member was not replaced for `member_timeout_s` while another shard had no gateway. A removed shard's route stayed after its hook had failed once.

**Cause.** Replicas that could not forward counted as running copies, which made their machines busy. A retired member's hook ran once.

**Fix.** A replica that has the primary's log is no copy. The agent repeats a retired member's `withdraw` on a thread of its own.

**Tests.** `FleetReportsTest.AShardWithoutItsGatewayBlocksNoRepair`, and `test_a_failed_withdrawal_is_repeated_and_a_stop_is_reported` in `tests/system/test_fleet_agent.py`.

**Cost.** None. An agent that exits does not repeat its last `withdraw`.
