# One unexplained `violations` failure under CPU steal

**Open.** One run of `ftnat bench workloads/uniform.toml` (45238dd6, 12 Mpps, 4 workers) failed the check `violations` on a host that withheld about 278 CPU-seconds. It lost 5.3M packets, with a p99 of 300 ms.
Its output was not kept, so the kind is unknown, and so is whether the NAT or the checker was wrong. Keep `--report` for every full-size run: it has the kind and examples.

## What did not reproduce it

A model ran the same workload 31 times on 4 shared CPUs with `--no-pin`, at scales of 0.001 to 0.03 and up to 3 Mpps offered: 28 times with that commit and 3 times with 0.5.0.
The runs checked 340M packets, lost 79M, and had 738 takeovers, 14 snapshot fetches and 103,035 fenced frames. Every final probe was complete, and no run had a violation.

| Varied | How |
| --- | --- |
| Stalls of processes | SIGSTOP of any subset of the nodes and the generator, for 100 to 1,000 ms |
| Stalls of single threads | `PTRACE_INTERRUPT` of workers and of link, dispatch, replay and generator threads, up to 24 at once, for up to 1,000 ms, also in the warm-up and the final probe |
| Overload | All nodes on one CPU; 1 to 12 generator threads; 1 to 4 workers |
| Rare packets | Up to 3% fragments, 3% hairpins and 10% reused mappings |
| Expiry and catch-up | Timeouts of 2 to 10 s; a log of 8 MB |

Not covered: pinned threads with busy polling, 8M connections, and runs that outlast the default 60 s and 120 s timeouts.

## Candidates from reading the checker

Neither was observed, and both need longer stalls than that run's p99 suggests.

- `broken_connections`: the final probe calls a connection broken after three lost probes, even if stalls lost them.
- `corrupt_packets`: a generator thread forgets a frame after 1,048,576 later ones and 262,144 more that were never emitted. That takes at least 1.3 s at 1 Mpps, and less while the thread catches up.
