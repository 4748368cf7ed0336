# The vector path

## Problem

A steady packet took 515 instructions and three cache lines. A prototype in AVX-512 intrinsics had shown that the instructions dominate, but it was a second copy
of the NAT's rules, and the machines at hand have only AVX2.

## One copy of the rules

| Option | Result |
| --- | --- |
| Compile the file once for each `-m` flag | Not built: the linker may take any copy of a shared inline function, and so run AVX-512 code on a processor without it |
| Put the rules into a header that Highway includes for each target | Not built: `Connection` would depend on Highway's include protocol |
| Rules are always-inline templates in their usual headers (chosen) | A rule has no instruction set until it is inlined. So the vector operators must *not* be always-inline, and each stage is flattened. GCC 12 then leaves no call |

The parser's checks, the key comparison, the deadline's margins and the TCP windows are shared. The positions of a row's bit fields and the checksum arithmetic are stated twice, and
a property test compares each instruction set with the general path, on rows and frames with single flipped bits and on every checksum value.

Only Highway's headers are used. A program that merely links its library 1.0.3 and asks for the targets took 13 ms.

## Instructions of a steady packet, with AVX2

| | Instructions |
| --- | --- |
| Before | 515 |
| Groups of 16 | 291: parsing and hashing 71, the index 36, judging and translating 69, emitting 66, the rest 49 |
| Groups of 64 (chosen) | 269 |

The hash, the bucket search and the emission stay scalar, and are over half of what is left. A connection's life went from 9,485 to 9,010 instructions, although its packets
are now parsed twice.

## Time

`forward_packet` of `packet_path_benchmark`: 8M connections in random order, with about 10 ns of its own for each packet. Three rounds on a shared Xeon VM, two variants at a time.

| | ns a packet |
| --- | --- |
| Before | 102, 91, 96 |
| AVX-512, groups of 64 | 61, 67, 76 |
| AVX2, groups of 64 | 58, 59, 79 |
| AVX2, groups of 16 | 68, 73, 83 |

Half of the remaining time is in the two stages that prefetch buckets and rows, so wider vectors gain nothing here.

## The rate that holds

40 Mpps is far off. On a Zen 3 VM four workers carried 16 Mpps for 20 s on 8.1 cores of all nodes, with a median latency of 48 us and a p99 of 8.4 ms.

The search's trials of 2 s ignore the p99, and its trial of 20 s needs one of 1 ms. One search passed 2 s at 20.7 Mpps with a p99 of 4.8 ms, and held only 7.9 Mpps: at 11.4 the p99 was 1.08 ms, and at 8.7 and 9.6
it lost packets with a p99 under 0.3 ms. In the run at 16 Mpps, 27 of 40 half seconds had a packet that took 5 to 19 ms. So short stalls set the rate that holds, and not a packet's cost. Their source was not found.

## What went wrong

| Guess | Result |
| --- | --- |
| "The simulator covers the new path" | Its UDP frames had 42 bytes, too few for the vector path, and a mutant survived. Most now have Ethernet's padding |
| "The microbenchmark shows the path's cost" | 15% of it was the overflow of counts that nothing answered. It now commits its batches |
