# The promises of 0.3.0, compared with 0.5.0

Release 0.3.0 had a list of 156 promises, with IDs by area: the brief (B), guarantees (G), NAT (N), audit (A), operation (O), connectors (C), fleet (F) and security (S).
Nobody had compared the whole list with 0.5.0. A model read each promise against the manual at 08320be3, and compared its numbers with the constants in `src/`.
A script compared the metric names and the keys' defaults with those of 0.3.0. That is a reading and not a test: [the independent tests](README.md#results-and-reviews) run the code.

Every metric still exists, and the only changed default of a group is `busy_poll_us`. [The comparison for 0.4.0](promises-and-their-conditions.md) has the conditions that its fixes added.

## Promises that 0.5.0 weakens

| ID | 0.3.0 | 0.5.0 | Cause |
| --- | --- | --- | --- |
| G28 | A replay result that differs from the log is not applied | By default a hot replica executes one group of records in 127, and checks only the slot and the port of the others | [Applied rows](applied-rows.md). `replay = "execute"` restores it |
| G28 | No payload crosses between nodes | `ftnat capture` collects frames from all nodes, over the encrypted link | An operator asks for it. `--snap-length` limits it |
| G31 | A crash took a median of 3.4 ms, and the median latency was 2.3 us | 3.7 ms and 19 us | [Workers sleep by default](idle-cores.md). `busy_poll_us = 200` restores the latency |
| N19 | A steady packet leaves at once, and waits only behind its own flow | It waits for its worker's next poll, up to 250 us. Under a backlog, a first packet waits behind other flows for up to 100 ms | The same, and [deferred openings](deferred-openings.md) |
| N4 | An unused block stays with its subscriber for the quarantine | Not the blocks of a fleet's removed shard | [Logged releases](address-release.md) end every holding at once. 0.3.0 did not hold them either |
| N6 | A port is freed at most 2.4 s after its deadline | 2.5 s | Expiry waits for up to 50 ms under a backlog |
| N7 | An inbound RST gives `tcp_transitory` | Only a confirmed one, or any while room is short | [Stray RSTs](stray-resets.md) ended idle connections |
| N3, N12 | Inbound packets pass as `filtering` admits them, and the table holds `max_connections` | Unverified inbound connections get at most half of the free entries | [They filled the table](inbound-limit.md) |
| N12 | A subscriber gets 4,096 ports and 16,384 connections | UDP gets 15/16 of each, and the last sixteenth of an address goes to its light subscribers | [Pools and classes](pools-and-classes.md). `max_udp_ports_per_subscriber` and its like restore the first |
| N16, O7 | GRE and ESP are dropped, and `connections --end` sends no RST | Both protocols pass, and a segment without a connection gets a RST | New behavior, which the changelog lists |
| A1 | The trail records no destination | It has the remote address of each GRE or ESP connection on a shared address | [Nothing else identifies the subscriber](gre-and-esp.md). A deny rule avoids it |
| O8, O11 | A reload applies on all nodes or none, and ends no connection | Removing a static mapping or changing a static address ends its connections. If that reload is interrupted, they can be ended while the mapping stays | [It was refused before](static-mapping-removal.md) |
| O13 | A crash only repeats a migration | A power loss before the first new snapshot can need `ftnat recover` | [The group serves before it has written that snapshot](upgrades-in-service.md#the-last-stop) |
| O27 | 160 bytes for each inside address, and 149 for each entry | 168. Each entry takes 24 more with a permissive `filtering`, and up to 36 more while a fetch outruns the disk | Format 5, and [the faster catch-up](catch-up.md) |
| C15 | The group answers ARP for an on-link pool | The switch must accept three virtual MAC addresses for that | A takeover needed an ARP frame for each address |
| F3 | The controller spreads the members | Only with `rebalance_members = true` | A crash during a move stops a shard for seconds |
| S10 | The unit writes only `/var/lib/ftnat`, `/run/ftnat` and `/dev/net/tun` | Also 88 bytes in `/dev/shm` | [Automatic recovery](automatic-recovery.md). The manual did not say so, and now does |

## Promises that were already broken in 0.4.0

Each is a known issue or a limit in the manual.

| ID | Promise | Exception |
| --- | --- | --- |
| G22 | A power loss loses one sync | Two, if a batch arrives during a sync |
| G5, G7 | Any lossy link costs under 1 s | One that loses under 5% of its large frames can keep its traffic for longer |
| G13, G14 | The reaction times | They are longer on a shared CPU |
| G15 | A switchover loses no packet | A hairpinned or fragmented stream of over 28 MiB, and a fleet's drain with `"spread"` |
| N2 | A subscriber keeps one address | Not while it has mappings from before a change of its address |
| N5 | An entry lasts at most 1.125 timeouts | Its idle time starts late if its last request was delayed |
| N15 | The fragment cache has 64 MiB | Evictions can begin at 16 MiB |
| N17 | A crash loses about 1 ms of counts | 12 ms after a cut, and more in an overload or a fetch |
| A16 | Delivery over TCP is at least once | Not to a hung collector that closes a connection unread |
| O1, O4 | A command works on any node of a protected group | Not while the primary's `peer-accept` thread is stalled |
| O16 | No log file is removed before its audit records are synced | Unless the log has no more room |
| C5 | Another gateway takes over after 15 ms | After 500 ms if its own link is impaired |

The other promises are stated as before, or are stronger. F15, a member's memory, was not measured again.
