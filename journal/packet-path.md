# The parser, the rewriter, the firewall classifier and the fragment cache

Figures are from `ninja -C build/release microbenchmarks && build/release/tests/benchmarks/microbenchmarks` on a
32-core AMD EPYC VM at 2.6 GHz that was building other things (load average 11 to 20). The same binary varied by a
factor of two between runs, so only alternated medians say anything. Measure again on an idle machine.

## Parsing and rewriting

Direction and TCP or UDP are random for each packet, so a branch on either would mispredict about every other
packet. Both versions select by arithmetic: the flow key is the two addresses and the two ports, rotated by
direction, and stored as the two words that the hash then loads.

| Version | Parse | Rewrite |
| --- | --- | --- |
| One inline path with variable offsets; UDP reads its TCP fields from a zero header; offsets by arithmetic | 13.6 ns (9.1–18.8) | 10.5 ns (6.9–14.5) |
| Inline path only for untagged frames without options, with masks; offsets from a table | 11.4 ns (9.6–14.9) | 8.6 ns (5.2–12.7) |

These are the median and range of 12 alternated runs. The second version gains about a sixth in each column; four
earlier runs had suggested a quarter. The lowest times seen in any run were 7.7 ns and 4.8 ns. The second version
costs tagged frames: they take the out-of-line parser, at 19.8 ns. Both are about 100 instructions for parsing,
with no unpredictable branch, so the next step would be to parse several frames with vector instructions.

A wrong turn: the second parser first measured 17 to 29 ns. The benchmark's UDP frames were 52 bytes, below the 54
that the inline path needs, so it mispredicted between the paths. Ethernet frames have at least 60.

The IP header checksum is not verified. Captures from hosts with transmit offload have wrong checksums, and an
incremental update keeps a wrong one wrong for the receiver to reject.

## Firewall

A first packet is judged under the subscriber's lock, so its cost must not grow with the rule count. Plain bit
vectors would need 65,536 intervals × 4 KiB = 256 MiB for each address field at 32,768 rules. Separate classifiers
for each 512 rules would need 80 binary searches at 10,000 rules. Neither was built. Sharing 512-rule chunks
between neighboring intervals keeps one search for each field and linear memory.

| Rules | 1 | 100 | 10,000 | 32,768 |
| --- | --- | --- | --- | --- |
| Look-up, median of 3 on the quietest occasion | 14 ns | 42 ns | 81 ns | 117 ns |

On the busier machine, 10,000 rules took 100 to 300 ns. 32,768 rules with a distinct range in all four fields take
68 MiB and 0.2 s to build. [Longer lists](large-policies.md) needed sampled intervals.

## Fragments

Reassembly would copy every fragment and then fragment again. The cache instead forwards a fragment as soon as its
datagram's first fragment has a route, and copies only those that arrive early: 180 ns for a datagram of two
fragments in reverse order.

- When full, it evicts the oldest datagram. Refusing new ones would let 3,300 orphan fragments a second block all
  fragmented traffic. With eviction a real datagram only has to finish before its shard's next 32 arrivals.
- A server can reuse an identification toward one external address for another subscriber. So a complete datagram is
  forgotten at once, and an overlapping fragment starts a new one. That was [not enough](fragment-identity.md).

## Checks

**Captures.** `ftnat translate --readdress-replies` ran on 20 public captures from the PcapPlusPlus, Zeek and tcpdump
test suites, once with each source address as the inside: 47 runs and 252 emitted packets. tshark compared each
with its input. The status of every checksum, right or wrong, the length, the payload and the tags were unchanged, the
TTL was one lower, and no inside source remained. Generated errors had valid checksums. The drops were IPv6, ARP and
other EtherTypes, GRE, link-local ICMP types, multicast, segments and errors without a connection, inbound packets not
addressed to the pool, and offloaded segments above the MTU. Active FTP fails, as it must without a gateway.

**Conformance tests** found two faults in the state machine:

- On an established connection, any SYN-ACK that acknowledged within 64 KiB of the client's watermark reset the
  server's watermark. A delayed duplicate, or one forged segment in 65,536, left the rest of a download out of the
  window for good. Logging the handshake's third packet would fix it at one more record for each connection. Instead a
  repeated SYN-ACK now needs the exact acknowledgment and a flag that says no watermark has moved, which costs nothing.
- An exempt prefix that covered the pool broke hairpin.

The requirement numbers of RFC 4787, 5382, 5508 and 6888 were checked against the checklist in FD.io CSIT's NAT44
benchmark specification. The RFCs' full texts were not at hand, so sub-requirements and section numbers are unchecked.

**Fuzzing** under ASan and UBSan found nothing in 14 minutes for each target: 138 million frames and 57,000 programs.
600 randomly damaged captures each ended with a summary or an input error.
