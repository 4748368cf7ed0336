# The tests of e76bf879 and 79424f26, without their fixes

These tests had not been seen to fail. Each row's code was removed, most of them in one build, so a failure may have more than one cause.

| Removed | Tests that then failed |
| --- | --- |
| The fence's five further tables | All three cases of `test_one_nodes_longer_prefixes_do_not_fence_the_others` |
| `is_network_unreachable`, in the port and in the host | `TunnelTest.TheNetworkIsUnreachableWhileNoGatewaysPortWorks`, `OutageTest.TheGatewaysPortIsDown` |
| The extra probes, the loss test after gaps in the traffic, the backoff and the shortened probes | Five of the six new `FullSizeLoss` tests |
| The backoff alone | The sixth, `FullSizeLoss.TheExtraProbesYieldBeforeAQueueOverflows` |
| The precedence of a failed loss test over ARP | `EchoMonitor.RandomLossIsNoRateLimitEvenIfArpProbesPass` |
| The comparison of the daemon's send time | Three of the four `DaemonMonitorTest` cases. The fourth asserts that nothing is reported |
