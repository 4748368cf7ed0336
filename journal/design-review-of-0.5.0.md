# The design review of 0.5.0, and three new workloads

A model that wrote none of the code did this review. The change since 2a8fb0b0 has 38,000 added lines in `src/`, and it read only a part of them:
admission, classes, the IPv6 bindings, PCP, port forwards, connection records, the exporter, the admin commands, the HTTPS API, captures, load shedding, the polling threads,
the comparison of rows, automatic recovery, the migration and the route reader. It did not read DPDK, the vector stages, the path meter or the fleet.

## Findings that are fixed

| Finding | Effect | Fix |
| --- | --- | --- |
| **Unbounded time:** nothing could end `lookup --remote` | A search of months takes minutes on each node. After its client had gone, it blocked every other search. By the code, a stop of the node waited for it too | The client's or the node's end stops it before the next file, also on the peers. Without that, `OperationsConnectionSearch` timed out after 60 s |
| **Unbounded memory:** that search kept a span for each block, ten a second | Three days took 217 MiB. By extrapolation, the default retention of 180 days takes 12 GB in each node at once | Consecutive spans are joined at once: 19 MiB. No test checks the memory |
| **Logic twice:** the longest prefix of a class had one algorithm for each family | The IPv6 one branched on random addresses | One algorithm. Among 262 prefixes a look-up takes 40 ns instead of 90. Ten dependent look-ups of one address gained only a tenth |
| Each rule of the admission looked up the class again | See the workloads below | A transaction looks it up once |
| `explain` called GRE to a subscriber's own address `unsolicited` | TCP and UDP to the sender's own external endpoint got that wrong answer too | Both legs use one row, which a dry run had not stored |
| `pool` and `status` called a static address `excluded`, and a removed one in its quarantine too | | One function names the state for both commands |
| A migrated node warned that its file was not in force | The migrated policy has no `max_connections` until the first primary logs it again | Such a policy is not compared |

## Findings that are open

| Kind | Finding |
| --- | --- |
| Time | A search of connection records reads the header of every block: about 1 s for each day, from the page cache. The command gives up after 120 s. A search of the audit trail still cannot be stopped |
| Time | `ConnectionStore::find_file` scans up to 26,000 files under the lock that `dispatch` takes, for each block of an export's backlog. Not measured |
| Special case | By the code, a file of connection records that stays unreadable stops their export at that file. A damaged one is skipped. Not tried |
| Special case | `max_connections = 0` means "unchanged" in a reload and "unknown" after a migration, and several functions test for it |
| Special case | A dry run is a set of branches in `Executor`, `bind_host` and `decide_route`, since it stores no row. Both wrong answers of `explain` in this release came from that |
| Several jobs | `EventExporter` has the spool's retention, the exchange with peers, the saved state, implied releases and two migrations. It sends the primary's batches as a cursor with a reserved name |
| Logic twice | `RecordGroup` and `Transaction` share the rules but not their order. `tests/nat/record_group_test.cpp` compares them |
| Logic twice | Metrics and the HTTPS API have a listener each. Neither the API's nor the admin socket's survives a failure to create a thread |
| Old programs | `src/recovery/migration` has 1,900 lines for four formats. Version 1 needs its own replay. Logs of 0.2.0 and 0.3.0 also leave branches in `records.h` and `transaction.cpp` |

**The second read of the routes** (9547c384) is right. Each event moves the probe to a second later, and a failed dump is repeated. A deleted route can stay in use for that second,
and each burst of events costs one more dump and one more published table. Its cause is still presumed, not traced.

## Duplicated code

A detector of repeated lines found one identical run of six lines in `src/`: the interfaces `PortQueue` and `DeviceQueue`, which stay apart. Shorter runs showed two copies of a subscriber's quotas as JSON, now one.
The tests had three readers of the resident size with the node's, three calls of `promtool`, nine copies of a crash of all nodes, and two of a start without audit directories. Each is now one function.
Eight runs remain in the tests, of six to eight lines: set-ups, overrides, and helpers of checkers that share no code on purpose.

## The workloads

They were written before any run, and not changed afterwards. The bench gained `nat.pool_count` and `nat.log_connections` for them, and now puts IPv6 subscribers into the classes.

| Workload | Load |
| --- | --- |
| `ipv6-carrier` | 3M phones, 70% of them IPv6-only, 12 classes, 3 pools, connection records, and a crash in a burst of 700,000 connections a second |
| `evening-peak` | 400,000 households behind full cones, a scan, 60 hosts that flood, and a kill whose node returns with an empty disk |
| `campus` | 6,000 sites of up to 12,000 connections, 100 classes, 10 pools, 8,000 rules, connection records, a reload and a crash |

One run each at `--scale 0.02 --workers 2`, with all nodes and the generator on two CPUs of a busy machine, before the fixes:

| Workload | Violations | Outage | Lost outside it | Verdict |
| --- | --- | --- | --- | --- |
| `ipv6-carrier` | 0 | 4.7 ms | 0 | Passed |
| `evening-peak` | 0 | 3.8 ms | 2,049 of 2.9M, as `overload`, mostly in the second of the restart | **Failed** |
| `campus` | 0 | 2.8 ms | 0 | Passed |

One run each at full scale on a quiet machine of 32 vCPUs, without the two changes to the class's look-up:

| Workload | Violations | Outage and its losses | Lost outside it | p99 | Cores of all nodes | Memory of a node | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `evening-peak` | 0 | 3.8 ms, 1,839 packets | 0 | 274 us | 10.6 | 5.0 GB for 18.6M rows | Passed. The quota refused 309,629 connections, and one takeover had no fault behind it |
| `campus` | 0 | 3.9 ms, 5,780 packets | 0 | 200 us | 9.7 | 2.8 GB for 9.5M rows | Passed. The reload delayed packets for 13.8 ms, and lost none |
| `ipv6-carrier` | Unknown | Unknown | Unknown | | | | **No verdict.** It delivered its 4 Mpps after the crash, but two runs met their timeouts of 100 and 130 s after the probe had begun |

So the local losses of `evening-peak` did not recur with enough CPUs. They were not traced.

### The gaps

- **CPU, fixed.** In `ipv6-carrier` at `--scale 0.1` on one node, finding the class was the worker's most costly function. In two alternated profiles of each program, the two fixes together cut it from 5.0 and 5.2% of the worker's samples
  to 1.5 and 1.7%. The worker's total varied by more than that. The other two workloads had no function that stood out from the reference load's profile.
- **Disk waits of IPv6 subscribers, open.** At `--scale 0.33` and 5,000 connections a second, 8,721 of 98,702 first packets waited for the disks, against 1 of 98,471 with the reference load.
  An IPv6 subscriber has no reserved ports before its first connection, and an idle one loses them once 7/8 of `nat64.max_subscribers` are in use. The bench then set that key to the number of subscribers.
- **The bench's warm-up, open.** It slows down when a quota refuses connections: `ipv6-carrier` took 63 s at full scale. At `--scale 0.1` it took about 24 s, and 10 s with a quota that refuses nothing.
- **The bench's check of IPv6 counters, fixed.** A removed idle subscriber's counters restart at 0, as the manual says, and the bench then reported missing packets after reading all counters six times. That probably kept `ipv6-carrier` from ending.
  At `--scale 0.005` with timeouts of 1 to 5 s, the check missed 1,220 packets, and none with 8/7 as many `nat64.max_subscribers`. The bench now sets that, but has not run at full scale since.
