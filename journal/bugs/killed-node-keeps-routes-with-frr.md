# With FRR, a node that was killed just after its zebra's failure kept its traffic

- **Found by** a model, area: network, from the journal of the zebra guard (K40).
- **Symptom.** The routers kept the dead node's routes at MED 10, and sent it a third of the flows from 750 ms after the kill until ftnat or FRR restarted.
- **Cause.** Only a running ftnat notices a failed zebra, after up to 750 ms. The survivors assumed that a silent node's routes lapse within 750 ms, and gave up MED 5.
- **Fix.** They keep MED 5 while neither reaches that node. The heartbeats of 0.5.0 already say whether a peer reaches the third node. A cut between only two nodes still ends the outranking after 750 ms, which was the objection to [this option](../survivor-med.md). Rules or filters that outlive the process were [rejected before](../kernel-table-and-fence.md#a-failed-zebra).
- **Test.** `test_a_node_that_is_killed_together_with_its_zebra_gets_no_traffic`, `MetricPolicyTest.TheSurvivorsOutrankACrashedNodeUntilItReturns`, and `RoutedMetricTest`. The two older tests of a crash required the return to MED 10, which was the bug; that return is now tested after a cut.
- **Cost.** None. The survivors rewrite their routes when the node returns instead of after 750 ms.
- **Not covered.** While both survivors are degraded or impaired too, or if the node was killed while it announced MED 5, its stale routes attract traffic until it restarts. `MetricPolicyTest.ExpectedFailureImpairedSurvivorsDoNotOutrankACrashedNode` shows the first, in the metrics alone.
