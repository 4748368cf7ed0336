# Four tests of real clients failed on a busy host

- **Found by** `.ci/run`, beside other builds and tests. A model repeated them on 20 shared CPUs, at load averages of 40 to 330.

| Test | Cause | Change | Repeated |
| --- | --- | --- | --- |
| `test_a_node_that_is_killed_after_its_zebra_has_failed_has_no_routes[ended]` | From the log and the code: the node reports the fault and resets its sessions before it adds the blocking rules, and the test killed it in between | The test waits for the rules. They must still outlive the process | 6 of 6 passed |
| `test_the_survivors_take_a_routed_nodes_traffic_before_bfd_expires` | It bounds a real time. Beside other tests' nodes, its link threads wait 20 ms and more, which causes false elections and ends BFD sessions | None. `.ci/run` runs its file after the other tests | Medians: 2 to 7 ms in 7 runs alone, 4 ms beside its file's tests, and 34 and 35 ms beside nine other networks. There, 7 of 18 crashes exceeded 100 ms |
| `test_of_two_gateways_only_the_one_that_loses_ipv4_packets_is_impaired` | Its only known failure preceded [the fix of the gateway's backlog](overloaded-gateway-fences-its-own-backlog.md) | None. It needs one second without a loss in 120 s | 15 of 15 passed |
| `test_an_upload_that_the_server_aborts_does_not_stay_established` | Presumably a repeated client port, which it can no longer have | None | 5 of 5 passed |

A wrong guess for the second test: the kernel's lock for route changes, which all network namespaces share. A probe saw route changes wait for up to 1 s, but none waited for 20 ms at any of those 7 slow crashes.
