# NAT64's state: IPv6 hosts under IPv4 IDs

## Problem

A connection's row is one cache line with a 32-bit inside address, and the policy numbers all subscribers in advance.
An IPv6 /32 has 2^32 subscribers, and each may use a new address for every connection.

## Options

| Option | Cost |
| --- | --- |
| 128-bit keys in every row | Two cache lines and a wider hash for each IPv4 packet |
| A second table and state machine | Every rule, record and test twice |
| Bind each host to a slot, and use 224.0.0.0 plus the slot as its inside address | One or two more cache misses for IPv6. A slot can be reused while a reader or a request still has it |

The third was chosen. An IPv4 steady packet went from 269 to 270 instructions, and a connection from 9,050 to 9,137.

| Hazard | Rule |
| --- | --- |
| Two hosts of a prefix use one inside port | Mappings and permissions are keyed by the host, and quotas and blocks by the prefix |
| A reader has an old connection, and its slot a new host | It loads the host after the connection, and refuses a host that is newer than what it may read |
| A request or an answer outlives a binding | Both carry the full address. The primary pins the host while a request runs |
| An IPv4 packet has an ID as its source | It is refused before any look-up counts |

Bindings have their own records. As parts of a connection's record, they would have entered `Transaction`, `RecordGroup` and both
replay modes. The price is one lock for all bindings, and two more records for a host with one short connection.
Free slots are found in a bitmap, so a snapshot and an undo need no free list.

## Speed

Instructions under callgrind (`scripts/test ^Instructions`), where most openings also bind a host:

| Step | Steady packet | Connection | Its replay |
| --- | --- | --- | --- |
| IPv4 | 270 | 9,137 | 4,416 |
| The vector stages judge an IPv4 proxy of each IPv6 header. All changes are `Transaction`s | 648 | 23,383 | 5,308 |
| Plain requests, pinned hosts in record groups, a one-step rewrite at release | 631 | 15,357 | 4,794 |

Among 8M connections, on a busy machine, a steady packet took 391 ns against IPv4's 147 (medians of three). A fifth of that was UDP with under 12 bytes of payload,
which had no proxy. With one it takes 292 ns against 142. In the first profile, the stages that issue prefetches had over four times the time of those that confirm and rewrite.
So vector code for the rewrite, estimated to save 160 instructions, was not written. The host's row would have to share the connection's cache line to save a miss.

## What failed

- Two empty tables added two chunks to each snapshot, which broke two tests of fetch timing. The scanner now skips them.
- Plain requests skipped the holder's check of the destination, so the primary bound a host for a packet that it then refused. It checks first now.
- Five later attempts on the steady packet gained nothing. On a busy Xeon (Emerald Rapids), 60 alternated rounds of 256,000 packets had medians of 63.7 ns for IPv4 and 126.8 for IPv6. Confirming the hosts one step later
  gave 125.7, prefetching the hosts' lines into the second-level cache 125.0, and the same for the connections' lines 127.7. Removing a mispredicted branch in `hash_hosts()` and a failed store forwarding in
  `rewrite_packets()`, which had 5% and 3% of the samples, left two pairs of concurrent runs at 136 to 138 ns. None was kept. IPv6 needs 3.35 dependent lines for IPv4's 2, which alone bounds this ratio near 60%.
