# With a large pool, a crashed node's return lost outbound packets

- **Found by** an independent tester (a model), area: the fixes of networks (`large_pool_return_loses_packets`). No release had it.
- **Symptom.** With 8,192 prefixes, the flows of a returning node lost their outbound packets for 0.4 to 5 s, in 8 of 8 returns.
- **Cause.** The survivors had just been made to keep their better MED until the node returns. They gave it up when its start period began, so their UPDATEs delayed the ones that open its fence, and that period is only a timer.
- **Fix.** After a withdrawal, they keep it for twice the time that the pool's UPDATEs are allowed. Pools of up to 1,024 prefixes are unchanged.
- **Test.** `MetricPolicyTest.WithALargePoolTheSurvivorsKeepTheirMetricWhileAReturnedNodeStarts`, which failed first.
- **Cost.** Such a node gets its traffic back 0.2 ms later for each prefix.
