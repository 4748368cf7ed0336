# Open bugs found during the work on 0.4.0

Each was found by an independent tester (a model), whose area is the heading. The text is the tester's own, so causes and fixes are mostly from reading.
The scripts are in `tests/known_bugs`. The README lists all known issues.

## Area: connectors

### Rank 3. `fleet drain` with `steering = "spread"` loses first packets
- Promises: G15, F3 (a planned move). Script: `fleet_drain_loses_packets` (a race).
- Observed on a segment: 4 of 19 drains lost 6-9 first packets, which is that member's share for 20 ms. Control (the agent is stopped and started): 0 in 12. `steering = "primary"`, hot and cold: 0 in 8.
- Cause (from reading): the agents see the new placement at different times. If the other two reload their peers first, the old member is cut off while it still has traffic, and loses what it holds.
- The peers now [wait for the old member's withdrawal](bugs/k134-crash-during-move.md). 44 drains then lost nothing, 8 of them with a paused agent. But neither did 32 at 99a5114, before that change, so the fix is not proven.

## Leads

Suspected from reading, or seen once. None has a script in `tests/known_bugs`.

| Area | Lead |
| --- | --- |
| Packets | A promise check once lost a last fragment at the node that emitted its first one 100 ms later, around a change of the primary |
| History | Power losses alone can make `recover` demand `--from`. Wrong wall clocks are untested. On intermediate commits, simulator seed 5000935 failed, and 7005880 lost a later fragment after a pause of all nodes |
| Core | With a round trip of 150 ms, a switchover once lost 140 packets and a stop 515; none at 100 ms. With `wait_for_disk`, syncs of 100 ms and a round trip of 30 ms, a replica's stop once lost 37. Switchovers on contended CPUs once lost 3 of 18,000 fragmented inbound datagrams, and none of 42,000 in three repeats. A tester's checker reported a violation of the connection rate even without faults, most likely its own error |
| Disks | Real ext4 faults are tested only at a start |
| Stalls | A cold increment of over 550 ms may count as a stalled worker. An abandoned handover during a stop starts the drain |
| Connectors | A routed run lost 25% while other processes kept creating network namespaces. A bond's backup member may forward. A hairpin between VLANs leaves on the sender's. Three gateway pauses in 30 s may impair every node |
| Links | With two gateways and a router that accepts 20 ARP frames a second, an MTU fault toward the owner once cost 2.4 s, and 0.5 s in four repeats. A router's ICMP redirects for the reflected probes probably count as `unsupported_icmp` (16 in one run). A router without BFD is reported only after about 5 s, which includes BGP's return. With FRR, each of 9 clean stops ended all four BGP sessions |
| Fleet | An agent's clean stop once took 1.84 s of outage, and [a machine's crash 2.25 s](fleet-load-runs.md). With six fleets on four CPUs, a new shard once emitted nothing in a warm-up of 14 s. A node that is down for 25 s of every 35 fires no alert |
| Tests | `XdpPortTest.TheOwnerKeepsTheAddressesWhenEveryNodeIsWithdrawn` failed 4 of 60 runs on starved CPUs (18 of 120 at 9639e88). An independent tester (a model) found three changed tests weaker: `DurableBatchTest` for audit records while a retained state exists, the `draining_blocks` allowance of `test_upgrade.py` for version 3, and `--from` in `scenario.cpp`. For a fault without an outage, the bench's own verdict leaves a survivor's loss out of that fault's figures; `test_faults.py` checks it |
| Operator | The fast clock of a machine without members extends its shard catalog. An agent's reload can delay its hook by 10 s. `undrain` writes a key, so it probably fails while etcd is over its quota |
| Rows | `check-record` found a connection `established` after its RST in two runs, under overlapping faults: with `"spread"` and a segment 13 ms before the RST, and with `"primary"`, cold standbys and 3 ms. Both look like the known race across a takeover |
| Gateways | On a loaded host, an intact owner once took its standby's fault for its own. Two cuts of a peer link for about 0.3 s each lost one or two first packets. A stop of the primary while the router is dead loses about 35 packets of on-link subscribers |
