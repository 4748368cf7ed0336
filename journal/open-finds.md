# Open bugs found during the work on 0.4.0

Each was found by an independent tester (a model), whose area is the heading. The text is the tester's own, so causes and fixes are mostly from reading.
The scripts are in `tests/known_bugs`. The README lists all known issues.

## Area: connectors

### Rank 2. `fleet check` and `apply` accept two shards with the same segment addresses, and the new shard takes the running one's traffic
- Promises: F5, F6, F9. Script: `fleet_shards_share_group_address`.
- Trigger: a shard is added with its own subscribers, pool and `group_id`, but the same `inside.address` and `outside.address` on the same VLAN. A copied table or a top-level default does that.
- Observed: both commands exit with 0, and the running shard loses 53,726 of 80,360 packets, with no end and no message; both shards are `protected`. Control (own addresses): 0 lost.
- Cause: `check_shard_overlaps` does not compare the groups' addresses with each other, or with other shards' pools. `Segment::handle_arp` silently ignores another host that claims one of its addresses.
- Fix: add those ranges to `check_disjoint`, by VLAN. Report a foreign claim in the status.

### Rank 3. Two groups on different segments of one switch depose each other's primaries
- Promise: docs/deployment.md says that `group_id` must be "unique among the groups on a segment", and to name every port in one `attach`. Script: `switch_filter_couples_groups`.
- Observed: with the default `group_id`, each switchover of one group causes up to 37 epochs of elections in the other, until both happen to have the same epoch. No packet was lost. Control (`group_id = 2`): none.
- Cause: the filter has one `EpochRecord`, and `Primary::has_newer_epoch` steps down for it. Fix: document "on a switch".

### Rank 3. `fleet drain` with `steering = "spread"` loses first packets
- Promises: G15, F3 (a planned move). Script: `fleet_drain_loses_packets` (a race).
- Observed on a segment: 4 of 19 drains lost 6-9 first packets, which is that member's share for 20 ms. Control (the agent is stopped and started): 0 in 12. `steering = "primary"`, hot and cold: 0 in 8.
- Cause (from reading): the agents see the new placement at different times. If the other two reload their peers first, the old member is cut off while it still has traffic, and loses what it holds. Fix: stop the old member first, and then change the placement.

## Area: core

### A lowered timeout does not apply at the next refresh (rank 2)
- Script: `lowered_timeout_is_not_applied`. Promises: O11 ("a timeout applies at the next refresh"), N5. No fault. It was a lead of section 4.
- Trigger: a reload lowers `udp` and `tcp_established` to 2 s. Existing connections send for 3 s more, and are then idle for 6 s.
- Observed: inbound packets still pass, and `connections` shows 328 s and 8,360 s to go. So lowering a timeout frees nothing of a full table or pool,
  and leaves the filter open, until the old deadline. Control (opened after the reload): both expired.
- Cause: `Connection::refresh_timer` and `is_unchanged_by` test only for a deadline that is too near.
- Fix to try: a packet that can refresh is not steady (or sends a hint) if the deadline is over 1.125 timeouts away, and restarts the timer.

### SIGHUP kills a node, and the unit does not restart it (rank 3)
- Script: `hangup_kills_node`. Promise: O26. It was a lead of section 1.
- Observed: the node dies of the signal and saves nothing. The unit has `Restart=on-failure`, for which systemd counts SIGHUP as a clean exit;
  systemd itself was not run. Control (SIGPIPE): it keeps running.
- Fix to try: ignore SIGHUP in `block_stop_signals`, or add `RestartForceExitStatus=SIGHUP`.

## Area: operator

### Rank 2: reloads of new peer addresses exit with 0 and stop all traffic (O8, O10, O21; no fault; a lead of section 1) - `reload_of_addresses_stops_service`
- Trigger: the file gives running nodes new addresses (here other ports), and `reload` runs on two hosts, as docs/configuration.md asks ("`address` also a reload on the peers").
- Observed: the dry run lists only `node[0].address` as waiting for a restart. The first reload cuts its node off, and the second stops 100 of 100 flows until
  the nodes are restarted. Both exit with 0. 3 of 3; control 0 of 100.
- Cause: `reload_config` calls `set_peer_addresses` for peers that are still connected at their old addresses, and `find_restart_keys` hides those keys.
- Fix: refuse a reload that changes this node's address and a peer's, or both peers', or one that leaves no quorum. List peer addresses in the changes.

### Rank 2: one shard's large pool stops the repairs of every shard (F2, F5, F6; a lead of section 5) - `large_ledger_blocks_repairs`
- Trigger: `apply` of a valid 0.9 MiB file with 55,000 separate addresses (exit 0). Then a machine of another shard is lost.
- Observed: its member is not replaced in 45 s; the controller logs `etcdserver: request is too large` in every round, and the status does not show it. 2 of 2.
  Control (1,000 addresses): replaced after 10 s. 45,000 addresses pass too.
- Cause: each claim stores its prefixes twice (`held`, `usable`), and `write_plan` writes placement and ledger in one transaction, over etcd's 1.5 MiB.
  `restore_desired_state` adds the file, so from reading a write-back fails from about 31,000 addresses.
- Fix: bound the size of file + ledger + placement in `fleet check`, and write a repair without the new claims if the whole plan is refused.

### Rank 2: with 8,192 prefixes the hook never runs, and the shard is `protected` with no reason (F13, F9; a lead of section 5) - `hook_fails_with_many_prefixes`
- Observed: `cannot execute sh: Argument list too long` in the agent's log only; no route is ever announced. 3 of 3; control (4,096) passes. The manual allows 65,536.
- Cause: one argument may have 128 KiB. Also, `MemberRunner::run_step` leaves the hook's error out of `report_.error`, so no failing hook shows in `fleet status`.
- Fix: refuse such a shard in `fleet check` if a hook is set, or pass the lists on standard input. Report the hook's error.

### Rank 2: `fleet check` accepts a gateway on a slot's port, and one machine's loss then invalidates every member's file (F5, F2, F6) - `gateway_port_in_slot_range`
- Trigger: the gateway runs on the spare machine at port 7000, the default `first_port`. The fleet is `protected`. One machine is lost.
- Observed: the replacement exits with 2, both survivors refuse their new `ftnat.toml` (so neither could restart), and `apply` of a rule exits with 1. 3 of 3; control passes.
- Cause: `parse_fleet` never runs the checks of `validate_nodes` for the slots that a shard may get. Fix: add the gateways to the port ranges of
  `check_machines`, and run `check_interfaces` for each shard and slot.

### Rank 3: six small deviations - `small_deviations`
- A6: `+0100 PST`, `-0600 (BST)` and `+0100 CST` are accepted, although no meaning of the abbreviation has that offset (`parse_zone`).
- O20: `check-config` accepts the pools `224.0.0.0/30`, `127.0.0.0/30` and `255.255.255.255`.
- O20, O10: `check-config --print` of a valid file with 3.6 million addresses prints one over the 64 MiB limit.
- O26: SIGHUP kills a node with no handover. systemd counts that signal as a clean exit, so `Restart=on-failure` would not restart it; systemd itself was not run.
- A10: a damaged journal is cut at the damage, with no message and no `*.damaged` copy (`repair_audit_file`).
- O1, O16: after a disk is replaced by an empty one, no command reaches that node until it restarts (the socket of find 7).
- Also, in `unreadable_file_is_never_repaired --control`, a `*.damaged` file is still there 130 s after its records expired (A13).

### Rank 3: an etcd client certificate with a common name fails with `auth enable` (S11) - `etcd_refuses_client_certificate` (needs `etcd_cluster.py`, openssl)
- Every request gets HTTP 400, while `etcdctl` works with the same certificate. 2 of 2; control (no common name) passes.
- Cause: a limit of etcd's JSON gateway. Fix: state it in docs/fleet.md, and in `describe_refusal`.

### Rank 3: with `route_hook`, a switchover leaves the shard with no route for some milliseconds (G15, F13; no fault) - `switchover_withdraws_before_announcing`
- In 5, 10 and 9 of 19 switchovers, `withdraw` precedes the next `announce` by up to 27 ms, on busy CPUs. Only the hook's calls were measured, not packet loss.
  Drains and rebalancing switch over by themselves. Control: 0.
- Cause: each agent polls its own node. Fix: delay the `withdraw` of a node that still forwards; the higher epoch wins meanwhile.

### Rank 3: `recover` during a switchover of a healthy group reports a recovery (G21) - `recover_reports_ordinary_election`
- It exits with 0 and prints "Recovered" and "Later changes may be lost", although the election was an ordinary one with no loss and no quarantine.
  About 1 in 400 calls during continuous switchovers; 2 of 3 runs, so one pass proves nothing. Control passes.
- Cause: `recover_group` reports any higher epoch as its result. Fix: report a recovery only if that epoch follows one.

## Area: fixes of fleet

### Rank 2: a failed `announce` is forgotten once `withdraw` works, so primaries return to that machine (F3, F9, F13) - `rebalance_returns_to_failing_hook`
- Trigger: on one machine `announce` fails or hangs, and `withdraw` succeeds (any hook that ignores a missing route, which find 2 now requires). Default timers.
- Observed: the rebalance moves a working primary there every `rebalance_delay_s`, without end. The shard has no route for 1-2 s each time, longer with `--hang`.
  With `--two` (two such machines) the primary alternates between them, epoch 7 to 42 in 36 s, never reaches the working third, and has no route at all.
- Cause: `is_hook_failing` is the last run's result, and the deposed primary's `withdraw` clears it. `leave_failing_hook` takes the lowest index. Operator find 9 is fixed only for hooks that fail both ways.
- Fix: remember a failed `announce` for the machine, with a backoff as for a move's target.

### Rank 2: K131 remains for a disk that hangs uninterruptibly: the agent blocks, and its drain never ends (F14, F9) - `frozen_disk_blocks_drain`
- Trigger: `fsfreeze` of one machine's ext4 disk, then `drain`, as docs/fleet.md advises. The machine has two members.
- Observed: the first member moves. The agent's main thread then stays in `do_wait`, its lease is still renewed for the frozen report, and the second shard stays `degraded`.
- Cause: `MemberRunner::retire` runs on the main thread, and `~ChildProcess` waits without a timeout for a node in state D.
- Fix: reap a retired node off the main thread, and keep its slot reported as used.

### Rank 2: K131 remains: the rebalance moves a member onto a nearly full disk, and leaves it there (F3) - `rebalance_onto_nearly_full_disk`
- Trigger: a spare has 64 KiB free, enough for `ftnat.toml` and the key.
- Observed: a protected shard becomes `degraded` for good ("a has no snapshot on disk yet"), and its healthy old member is retired. `member_timeout_s` does not end it.
- Cause: `has_new_member_joined` does not look at the disk, and `is_disk_failing` counts as caught up.
- Fix: require free space for the reserves and a snapshot in the proposal, and move a member away again if its disk never worked.

### Rank 3, REGRESSION: an agent with no member ignores SIGTERM while its disk hangs (F14) - `hanging_disk_blocks_spare_agents_stop`
- It still runs 15 s later; at 9639e88 it exits. Cause: the catalog thread writes `.shards.json` every second without `DiskTask`, and is joined.

## Area: fixes of history

### Rank 3: a relayed `recover` takes effect and reports failure (G21)

`recover_across_cut_reports_failure`. With a-c cut and the newest state on c, `recover` on a exits with 1, "no reachable node with a usable state was elected
in time", and a's status goes on asking for `recover`. Yet c was elected and the quarantine began. At 9639e88 nothing was elected.
Cause: `advance_operation` succeeds only if this node follows the winner; it could accept a peer that does.

## Area: fixes of packets

### Rank 3, REGRESSION (c551507; the journal admits it, the manual does not): an ACK that left before a RST was sent undoes that RST
- Script: `earlier_segment_undoes_reset --inbound`. Promise: N7. No fault, `"spread"`.
- Observed: the server's RST is sent only after the subscriber's ACK was emitted, as when the RST answers that ACK (a keepalive to a restarted server). 4, 1 and 2 of 100 such connections
  go back to `tcp_established`, so they hold their ports for 7,440 s. 9639e88 and the control (50 ms apart): 0. It is K12's kind, at a higher share.
- Cause: the report carries an upper bound of the group clock, whose error exceeds the time between the two segments.
- `record/load/check-record --steering spread --seed 9` hit it once in 140 s too (ACK at c, RST at a 2 ms later), so that checker can now fail on N7.

### Rank 2 (a rare trigger of K110; 9639e88 has it too): with cold standbys, a challenge ACK at a deposed primary never undoes the RST
- Script: `cut_off_node_keeps_reset --primary --cold`. Promises: N7; guarantees.md ("does so once that node has caught up").
- Trigger: the primary is cut off for 2 s. A stray RST passes its successor, and the challenge ACK the old primary, within its lease (the script addresses that node, as while only one side has moved).
- Observed: 20 of 20 established connections end after `tcp_transitory`, 2 of 2 runs. Control, and hot standbys (cut replica, cut primary, switchover, clean restart): 0.
- Cause (from reading): `verify_segments` needs a lease and a later barrier, which a cold replica never gets.
- Fix to try: a node that turns cold sends its unverified segments, one for each connection and side, to the primary, or stays hot until it has verified them.

### Rank 3, REGRESSION (7b9050c): a fragmented UDP datagram with bytes after its UDP length (UDP options) loses its last fragment, in both directions
- Script: `udp_surplus_fragments_are_lost`. Promise: N15. 2 of 4 fragments are emitted; 9639e88 and the control: 4. The manual's "contradicts the datagram's length" may be meant to cover it.
- Cause: `add_fragment` takes the UDP length as the exact IP payload length. Outbound datagrams need no such check.

## Leads

Suspected from reading, or seen once. None has a script.

| Area | Lead |
| --- | --- |
| History | Interrupted starts once left a cleanly stopped group waiting for `recover`. Power losses alone can make `recover` demand `--from`. For 500 ms after its primary's crash, a fetching node makes `recover` say "nothing to recover". Wrong wall clocks are untested. The history rules have no mutant. Simulator seed 5000935 failed on an intermediate commit |
| Disks | Each restart on a full disk gives away part of the reserve. A hanging disk blocks SIGTERM. A recovery with over 4 million blocks drops its export |
| Stalls | A stalled idle `operator` thread stays `protected`. A cold increment of over 550 ms may count as a stalled worker. An abandoned handover during a stop starts the drain |
| Packets | `ResetTimeTable` wraps, so a RST in the same slot 36 to 71 minutes earlier may suppress a report. `output_commit = "all"` counts packets that never leave. A reopening from outside with a nearby ISN may keep the old FIN |
| Connectors | A routed run lost 25% while other processes kept creating network namespaces. FRR's `coalesce-time` may widen K86. A paused `bgpd` may stop all traffic with cold standbys. A bond's backup member may forward. A hairpin between VLANs leaves on the sender's. Three gateway pauses in 30 s may impair every node |
| Fleet | A repair does not test its target's disk or traffic interface. A gateway ignores a rebuilt fleet with a lower file version. An agent's clean stop once took 1.84 s of outage. A node that is down for 25 s of every 35 fires no alert |
| Tests | `XdpPortTest.TheOwnerKeepsTheAddressesWhenEveryNodeIsWithdrawn` failed 4 of 60 runs on starved CPUs (18 of 120 at 9639e88). These changed tests still need an independent reader: `DurableBatchTest`, the `draining_blocks` bound of `test_upgrade.py`, `--from` in `scenario.cpp`, `store_test.cpp`, `test_fleet.py`, and the two fence tests that renew the local expiry |
