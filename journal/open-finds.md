# Open bugs found during the work on 0.4.0

Each was found by an independent tester (a model), whose area is the heading. The text is the tester's own, so causes and fixes are mostly from reading.
The scripts are in `tests/known_bugs`. The README lists all known issues.

## Area: connectors

### Rank 3. `fleet drain` with `steering = "spread"` loses first packets
- Promises: G15, F3 (a planned move). Script: `fleet_drain_loses_packets` (a race).
- Observed on a segment: 4 of 19 drains lost 6-9 first packets, which is that member's share for 20 ms. Control (the agent is stopped and started): 0 in 12. `steering = "primary"`, hot and cold: 0 in 8.
- Cause (from reading): the agents see the new placement at different times. If the other two reload their peers first, the old member is cut off while it still has traffic, and loses what it holds. Fix: stop the old member first, and then change the placement.

## Area: core

## Area: operator

### Rank 2: reloads of new peer addresses exit with 0 and stop all traffic (O8, O10, O21; no fault; a lead of section 1) - `reload_of_addresses_stops_service`
- Trigger: the file gives running nodes new addresses (here other ports), and `reload` runs on two hosts, as docs/configuration.md asks ("`address` also a reload on the peers").
- Observed: the dry run lists only `node[0].address` as waiting for a restart. The first reload cuts its node off, and the second stops 100 of 100 flows until
  the nodes are restarted. Both exit with 0. 3 of 3; control 0 of 100.
- Cause: `reload_config` calls `set_peer_addresses` for peers that are still connected at their old addresses, and `find_restart_keys` hides those keys.
- Fix: refuse a reload that changes this node's address and a peer's, or both peers', or one that leaves no quorum. List peer addresses in the changes.

### Rank 3: `recover` during a switchover of a healthy group reports a recovery (G21) - `recover_reports_ordinary_election`
- It exits with 0 and prints "Recovered" and "Later changes may be lost", although the election was an ordinary one with no loss and no quarantine.
  About 1 in 400 calls during continuous switchovers; 2 of 3 runs, so one pass proves nothing. Control passes.
- Cause: `recover_group` reports any higher epoch as its result. Fix: report a recovery only if that epoch follows one.

## Area: fixes of history

### Rank 3: a relayed `recover` takes effect and reports failure (G21)

`recover_across_cut_reports_failure`. With a-c cut and the newest state on c, `recover` on a exits with 1, "no reachable node with a usable state was elected
in time", and a's status goes on asking for `recover`. Yet c was elected and the quarantine began. At 9639e88 nothing was elected.
Cause: `advance_operation` succeeds only if this node follows the winner; it could accept a peer that does.

## Area: fixes of packets

## Leads

Suspected from reading, or seen once. None has a script.

| Area | Lead |
| --- | --- |
| History | Interrupted starts once left a cleanly stopped group waiting for `recover`. Power losses alone can make `recover` demand `--from`. For 500 ms after its primary's crash, a fetching node makes `recover` say "nothing to recover". Wrong wall clocks are untested. The history rules have no mutant. Simulator seed 5000935 failed on an intermediate commit |
| Disks | Each restart on a full disk gives away part of the reserve. A hanging disk blocks SIGTERM. A recovery with over 4 million blocks drops its export |
| Stalls | A stalled idle `operator` thread stays `protected`. A cold increment of over 550 ms may count as a stalled worker. An abandoned handover during a stop starts the drain |
| Packets | `output_commit = "all"` counts packets that never leave. A reopening from outside with a nearby ISN may keep the old FIN |
| Connectors | A routed run lost 25% while other processes kept creating network namespaces. FRR's `coalesce-time` may widen K86. A bond's backup member may forward. A hairpin between VLANs leaves on the sender's. Three gateway pauses in 30 s may impair every node |
| Fleet | A repair does not test its target's disk or traffic interface. A gateway ignores a rebuilt fleet with a lower file version. An agent's clean stop once took 1.84 s of outage. A node that is down for 25 s of every 35 fires no alert |
| Tests | `XdpPortTest.TheOwnerKeepsTheAddressesWhenEveryNodeIsWithdrawn` failed 4 of 60 runs on starved CPUs (18 of 120 at 9639e88). These changed tests still need an independent reader: `DurableBatchTest`, the `draining_blocks` bound of `test_upgrade.py`, `--from` in `scenario.cpp`, `store_test.cpp`, `test_fleet.py`, and the two fence tests that renew the local expiry |
