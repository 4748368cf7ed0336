# ASan and UBSan in CI

CI ran only ThreadSanitizer. The preset `asan` existed for the fuzzers, and instrumented every layer for libFuzzer. That moved to the
preset `libfuzzer`, and `asan` gained `_GLIBCXX_ASSERTIONS`: the tables and the log are spans of mapped memory, in which ASan sees no
bounds. The build takes 55 to 60 CPU minutes.

ASan and UBSan themselves reported nothing in the first run. These did come up:

| Finding | Outcome |
| --- | --- |
| Sealing an empty batch took the address of the element past a span's end | Fixed |
| During a reload of the largest rule set, the link thread was late by 240-350 ms and packets were lost | It passes with an ASan quarantine of 16 MB instead of 256. The likely cause is the recycling of the TOML parser's freed nodes; it was not profiled |
| The test of a TCP connection's log records failed under clang | A real defect, fixed as below |

## Cycles of TCP segments with no bound on their records

`NoCycleOfSegmentsCostsMoreThanTheDocumentedRecords` drew three random numbers as the arguments of one call, so clang tested other
cycles than GCC. One of clang's caused 3,028 records a second against a bound of 800. Of 3,000 seeds in that order, 7 exceeded it, so
200 seeds had missed the defect by chance.

`TcpTracker::is_progress_since` exempts a change from the budget if it happens only once for each handshake. That assumed that every
handshake starts with a charged SYN. But a SYN-ACK reopens a connection whenever an alternate ISN is pending, and there were two free ways
to have one again: it outlasted the reopening, or an ACK from the inside displaced an ISN.

| Also charged | Seeds above the bound |
| --- | --- |
| A reopening after a completed handshake that keeps an alternate | 63, in a run of 40,000 that was cut short |
| Any reopening that keeps one | 36, likewise |
| That, and any change that stores the first alternate | 0 of 40,000. But one forged SYN and a budget's worth of forged ACKs then made the server's SYN-ACK `tcp_syn_rate` |
| **The same, except for a change that first acknowledges the subscriber's ISN** | 0 of 40,200 |

Now each reopening is charged or consumes an alternate that was, or that came with the answer to a SYN.
The test keeps its 200 cycles, drawn in GCC's order with every
compiler, and `ReopeningWithSynAcksAloneCostsFewRecords` has three of the failing ones.
