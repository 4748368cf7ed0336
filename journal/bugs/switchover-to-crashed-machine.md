# The rebalance moved a primary to a machine that had just crashed

- **Found by** the project's test `test_an_agent_without_etcd_and_free_space_announces_its_groups_new_address`, once.
- **Symptom.** The machine returned without etcd and got the role, so `apply` failed.
- **Cause.** The controller made the request from old reports, and it stayed until the target had caught up again.
- **Fix.** A request ends when the primary reports that its target is behind.
- **Test.** `FleetReportsTest.ASwitchoverEndsIfItsTargetFallsBehind`.
- **Cost.** A target's short lag postpones its switchover by `rebalance_delay_s`.
