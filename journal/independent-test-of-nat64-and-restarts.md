# An independent test of NAT64, restarts and the migration

A model that wrote none of the code followed the manual on real processes, with a checker of its own.

## Method

Three nodes with two workers each ran on the ring port with `spread` steering, on three CPUs of a busy machine. The load was light: up to 3,870 TCP, UDP and ICMP flows of IPv6 and IPv4 subscribers.
After each step the checker sent an inbound and then an outbound packet through every flow. It required the same translation, the right host, valid checksums and no port bound twice.
It also compared `ftnat counters`, sampled lookups and a syslog collector with its own record.

A power loss was SIGKILL of all three nodes. That keeps data that was written but not synced, so it is milder than a real one.

## What passed

| Area | Variants |
| --- | --- |
| Faults with NAT64 | A crash with a kept or an empty disk, a restart, a stop of all nodes and a power loss; also without any IPv4 subscriber |
| Reloads, most followed by such faults | `[nat64]` added, removed and added again; larger and smaller tables; three prefix lengths; a removed inside prefix; another `prefix`; a subscriber that changes its class and pool, also to a deterministic one |
| Reuse of host and prefix slots | Five runs of 60 to 70 s with a table of 400 subscribers, timeouts of 1 s and 96 random faults in all. No reply reached another host, and no counter was too high. All 300 sampled lookups were certain and right. Every flow had its block and its connection record at the collector |
| Packets, at each node | Hairpins between both families and to static mappings, a full cone, `deny` and `reject`, the MSS, ICMP errors in both directions, and fragments in reverse order across two nodes |
| Commands and exports | `subscriber`, `subscribers`, `connections`, `counters`, `lookup`, `capture` and `export --holdings` with hosts and prefixes; IPFIX events 6, 13 and 16, read by `ipfixDump`; 26 files for `check-config` |
| `ftnat translate` | Seven link types, a VLAN tag, four snapshot lengths and all six prefix lengths. tshark verified the checksums of the Ethernet runs |
| The bench | One run at `--scale 0.004` with `ipv6_share = 0.5`, two crashes and a power loss: 0 of 32,000 connections broke |
| Behind routers, with BIRD | A power loss, a stop of all nodes, `[nat64]` removed and added, a link set down, a router's crash, and a node that starts without the table |
| Migration from 0.4.0 | After a clean stop, a staggered one and a crash of all nodes; with `[nat64]` added in the stop; with a late third node; with SIGKILL or SIGTERM right after the migration or the first election. Every migrated connection and counter survived |
| A start that skips its rows | With 4.3M entries of capacity: the other two crash, all three crash or stop, the node stops, the primary crashes, and `ftnat recover` without one node |

## Finds

None gave a wrong translation or lookup.

| Find | Cause | Result |
| --- | --- | --- |
| `ftnat explain` called every new inbound or hairpin connection to an IPv6 host `unsolicited`, and printed the host's ID, 224.0.0.1. The real packet passed | A dry run appends no batch, so the host's row seemed newer than the connection's | Fixed |
| `check-config` said that a final `deny` can never match after an `allow` for the IPv4 subscribers, although it blocks every IPv6 one | The comparison knew only `nat.inside_prefixes` | Fixed |
| The first example of the NAT64 page, `64:ff9b::192.0.2.9`, is dropped as `invalid_destination` | The well-known prefix excludes the documentation ranges | The page is corrected |
| After a migration from a clean stop, the status said `protected` while no node had written its snapshot. A power loss 0.3 s later lost all 200 new connections, against none after 1.5 s or after a stop of 0.5.0. No port was bound twice, and the lookups were right | The older files count as a synced disk, and by the code a disk lags only after 0.5 s | Fixed: a node announces its older files until its first snapshot (`OlderFilesTest`) |
| Between its migration and the first election, a node warns that its file's `[nat]` is not in force | The migrated policy lacks `max_connections` | [Fixed](design-review-of-0.5.0.md) |
| After `ip link set down` and `up` on a node's inside, BIRD exchanged no IPv6 route, even 120 s after the address was added again. The status said so, and the other nodes forwarded | Linux removes the IPv6 address, and BIRD chooses its next hop when the session starts | With `keep_addr_on_down` it passed. The page names that setting |

## Not tested

- A restart of ftnat under a running FRR. The tests' pipeline that copies routes to the main table then fails, so the routers get no route of either family. The status still said `protected`.
- The stated load, a large migration, lost unsynced writes, disk errors, cut links and cold standbys.
- DPDK, the HTTPS API, and NAT64 beside the Port Control Protocol.
