# The checks before 0.5.1

All ran on one virtual machine with 32 vCPUs. The last change to `src/` or `packaging/` was 8d4449f2. *Busy* means a load average of 100 to 300. [The figures](figures-0.5.1.md#before-the-release) are from another machine.

| Check | Commit | Result |
| --- | --- | --- |
| [The promises](#the-promises), by an independent tester (a model) | 186a9066 | P1 and P3 to P6 held. Stray RSTs broke P2 in five ways |
| [The upgrade](#the-upgrade), by another | 186a9066, and its main checks again at 79f49d3a | It held, with four finds |
| [`.ci/full`](#the-full-check) | 79f49d3a | **Not run whole, and 9 of the 13 parts that ran fail** |
| [100,000 new seeds](#the-seeds) | 186a9066 and 9fb48247 | **39,000 ran,** and two failed |
| [The reproductions](#the-reproductions) | cd6c9038 | 260 of 273 passed |
| `scripts/demo` and `scripts/test` in a fresh clone, busy | 79f49d3a | Both passed |

## The promises

22 runs on the ring recorded 4.9M packets under 744 faults of 23 kinds, 111 of them power losses. They covered both standbys, format levels and steerings, dynamic and deterministic pools, NAT64, GRE, forwards and PCP.
The tester's own checker fails P1 and P2 with the mutant `release_before_commit`, and P6 with `renew_lease_without_peer`.

| Promise | Cases judged | Result |
| --- | --- | --- |
| P1 | 5,081 | Held |
| P2 | 2.7M packets | Held under random faults. Directed faults broke it: see [the account of the bugs](bugs-of-0.5.0.md) |
| P3 | 17,471 reuses of a port | Held |
| P4 | 4.1M emissions | Held |
| P5 | 581 single faults | At most 0.28 s. Two gaps of 1.3 and 1.4 s are attributed to the harness's garbage collection, by inference |
| P6 | 19,808 | Held |

The pause of expiry in a backlog held over 11.8M short flows. The check was not repeated after the fixes that it led to; two further testers tried only those.

## The upgrade

| Claim | Checked | Result |
| --- | --- | --- |
| A group with every feature upgrades, rolls back and finalizes without loss | 7 runs, 1.1M packets; 50 restarts on AF_XDP | Held. Stopping one of two gateways of 0.5.0 lost 48 to 72 datagrams in 3 of 4 stops |
| Crashes and power losses with mixed releases, and during `finalize` | 160 random steps; 9 interruptions | No flow broke. These power losses kept unsynced data |
| A fleet | 110 steps, 1.8M packets | Held. One more run lost 17,000 packets at a load average over 300, presumably from starvation |
| The data of all five releases opens whole | The stored fixtures of four, and the real programs of 0.4.0 and 0.5.0 | Held |

DPDK, FRR, routed fleets and full disks were not tried during an upgrade.

## The full check

Its parts take about two hours, and the machine was idle for 36 minutes. Those went to the runs at the reference load, of which six had never run. No run there had a violation or a broken connection. None of their failures was traced.

| Part | Result |
| --- | --- |
| `failover`, `operations`, `load-overload` | Passed |
| `load-crashes` | Passed: a median outage of 3.7 ms, and at worst 6.7 |
| `load-dependency-hot` | **Failed.** Three full disks took 1,405 ms (0.5.0: 2,207), 5,464 packets were lost outside the outages, and a replica's kill lost 211. Slow disks took 393 ms, and each other fault at most 39 |
| `load-dependency-cold` | **Failed.** A slow link took 1,212 ms, 9,771 packets were lost outside the outages, and 69,405 first packets were refused |
| `load-spread` | **Failed.** 4,139 packets were lost outside the outages. The longest outage was 638 ms |
| `load-all-hot` | **Failed.** Three full disks took 1,043 ms, and 1,000 packets were lost outside the outages |
| `load-all-cold` | **Failed.** Three full disks took 1,970 ms, 142,674 packets were lost outside the outages, and 144,256 first packets were refused |
| `load-wait-for-disk` | **Failed.** With three nodes on one disk, 10.7M of 853M packets were lost outside the outages, and 337,009 connections were refused. The longest outage was 1,313 ms, at a threshold of 54 ms. 0.5.0 never ran it, so a regression is not excluded |
| `load-random` | **Failed.** 677 packets were lost outside the outages of 100 faults. The longest was 61 ms |
| `promises`, busy | **Failed** in 4 of 13 configurations; see below |
| `regressions`, busy | **Failed:** 66 of 68 passed. The harnesses of `large_pool_prolongs_crash` and `large_pool_router_return_loses_packets` timed out. Both passed later, the second only alone and at its third try |
| `system`, `fleet`, `commands`, `clients`, `routed`, `link-faults` | Not run. `.ci/run` has the tests of the first four, without their deadlines |

| Promise configuration | Failure |
| --- | --- |
| `all-hot-primary`, `all-cold-spread` | The record lacks one kind of packet, so its coverage is too small |
| `dependency-hot-spread` | No service for 1.1 s, without a fault |
| `long-block-quarantine` | 30 inbound packets passed up to 0.5 s later than the checker allows after an idle timeout. They were sent while all nodes were isolated, after a lossy link and a cut. The checker before its tightening reports them too. A takeover continues the group clock from the last batch, which the checker allows only for recoveries; that would explain most of the excess, but was not confirmed |

## The seeds

The mix is [that of 0.5.0](seeds-of-0.5.0.md#the-run). 24,300 seeds from 820000000 ran at 186a9066, and 14,700 from 830000000 at 9fb48247, with 339,000 faults. By their traces, both failures are the schedule's. Neither was changed, so both still fail.

| Seed | Report | Trace |
| --- | --- | --- |
| 1000820010004 | A recovery fails | A node must first load its disk, and the reply asks for a repetition. `ftnat recover` repeats it, but the schedule does not |
| 1000820020077 | The group resumes before an epoch that the fence has seen | The fence had restarted, and the operator had twice accepted the loss. The fence's epoch was that of the second recovery, which no disk had synced, and an automatic recovery may ignore such an epoch |

## The reproductions

All 273 scripts ran once, five at a time, on the busy machine. Their controls did not.

| Script | Why it did not pass |
| --- | --- |
| `subscribers_at_quota_wait_for_disks`, `short_pause_loses_routed_packets`, `second_round_keeps_large_table`, `k15_fenced_frame_is_counted` | Known issues |
| `lost-tail-is-two-syncs` | A limit |
| `recover-elects-abandoned-branch`, `recover_ignores_fetching_nodes_disk`, `placement_exceeds_memory` | Outdated. Their ports in `tests/known_bugs` pass |
| `last_connection_file_is_never_finished` | [Only an adapted copy passes](bugs/last-connection-file-is-never-finished.md) |
| `reused_address_lookup` | `apply` now refuses a removed shard's address for `port_block_quarantine`. A copy that repeats that command, and is otherwise unchanged, passes |
| `large_pool_delays_routed_fence`, `large_pool_prolongs_crash` | The harness timed out. The first passed at its second try, and the second at its third, when no other large pool was starting |
| `withdrawn_candidacies_cause_recovery` | One of its pauses overruns, so the harness gives up: in two runs, and in one at 186a9066. It gave no verdict |
