# A switchover left a hook's shard without a route

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** In 5 to 10 of 19 switchovers, `withdraw` preceded the successor's `announce` by up to 27 ms.
- **Cause.** Each agent polls its own node.
- **Fix.** A former primary keeps its routes for 1 s, or until it stops forwarding. 0 of 19 then had a gap.
- **Test.** `test_a_former_primary_keeps_its_routes_for_a_second`.
- **Cost.** A hook that takes over 1 s longer to announce than to withdraw still leaves a gap.
