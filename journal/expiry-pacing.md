# Pacing the expiries

## Problem

Several symptoms had no known cause: outages of 74-339 ms in 3 of 60 crashes, a p99 latency of 8-12 ms and tens of
thousands of lost packets in runs with many crashes, losses in `broadband.toml`, a listing of all connections that
failed ten seconds in, and rate searches that ended at half of what short runs sustained.

The guesses were all about the joining node and the host: its 5 GB of page faults, the snapshot that the primary
serves, the process's mmap lock, stolen CPU time. They were wrong. `perf record -C` over the workers' and the link
threads' CPUs, printed as a timeline, showed nothing while a node joined, and one event 7 s into every run: link threads
busy for 30 ms in one step, and both replicas replaying on the workers' CPUs. In the traced run it caused a takeover
without a fault, whose log line was the clue: `147432 records covering 5 ms`.

Slots are handed out in order, so connections that open together are adjacent, and those with the same timeout expire
together. The sweeper visited each page once a second, in order. A second's expiries were thus in about 1% of the pages,
and were logged within some 10 ms, at the full speed of all workers. Seven seconds in, the 2.4M short-lived entries of the
bench's warm-up expired that way. A SYN flood leaves the same echo.

## Changes

Six crashes at the reference load, 12 workers on 24 CPUs, one run each:

| Version | Lost outside outages | p99 (us) | First packet p99 (us) | Takeovers without a fault | Replay on the workers' CPUs |
| --- | --- | --- | --- | --- | --- |
| Pages in slot order | 259,061 | 127 | 250 | 1 | Yes |
| Pages in bit-reversed order | 0 | 86 | 141 | 0 | Yes, for 0.3 s |
| And a limit on the rate (8 workers, on a much busier host) | 0 | 1,982 | 5,046 | 0 | No |

The order alone, with Reno on the peer links, also took `uniform.toml --workers 4` from 17-27 Mpps without loss to 39.6.

- **Bit-reversed order** spreads any run of adjacent pages over the whole second. A stride would too, but it changes
  with the number of pages, and a page could then wait two cycles.
- **The limit** is 500,000 expiries a second plus one for each new connection. The first term is a fifth of what one
  replay thread does. The second keeps the table from growing while it has expired entries, at any connection rate. The
  cost is that a mass expiry returns ports later: 2.4M entries take 5 s. No verdict waits, since packets compare the deadline.

Rejected: spreading the warm-up's entries over their timeouts in the bench. It would hide a burst that real traffic can cause.

## Two smaller causes in the same timeline

- The kernel freed a killed node's memory on a worker's CPU, for 100-150 ms, and the bench's nodes share those CPUs.
  The bench now moves the suspended process to the service CPUs before it kills it. That is a second after the fault.
- The machine's default congestion control was BBR, which paces. Peer connections now use Reno. It was not timed by itself.
