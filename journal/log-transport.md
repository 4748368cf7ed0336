# Who sends the log, and over what

## Problem

A connection's first packet waits for a round trip of the log. Its median was 36-51 us against a target of 50. The link
thread also costs up to a core, a fifth of a primary with 4 workers. Only a link thread on TCP had been built.

## Method

Each option is a commit with an environment switch, and "Revert the design experiments" removes them all. Its parent has
every switch and `scripts/time-option`, which ran them in turn with every packet checked. No run had a violation.
The machine was an otherwise idle 32-vCPU AMD EPYC (family 25) virtual machine, with the three nodes on loopback.

| Case | Command |
| --- | --- |
| Stated load | `ftnat bench workloads/kenmare.toml --duration 5` |
| Rate search | `ftnat bench workloads/uniform.toml --workers 4 --find-max-rate --hold-connection-rate` |

There were two series at the stated load. In the first the order was fixed, the host was busier, and the script's own
sampler ran on the workers' CPUs, so its p99 says little. The second series and the searches were in random order.

The switches were timed on version 0.1.0 and rebased afterwards. That version still had the
[bursts of expiries](expiry-pacing.md), which can end a search before the workers are saturated. So the searches show
what an option saves on other threads better than what it costs the workers.

## Options

| Option | Commit | What it does |
| --- | --- | --- |
| Link thread, TCP | The product | `ppoll()`, then `recv()` and `sendmsg()` |
| On the workers | "Try log I/O on the workers", "Reduce contention in log I/O on the workers" | A worker that holds frames runs a step of the protocol if no other thread is in one; under backlog, one step in 200 us. The link thread runs a step each millisecond |
| UDP | "Try the log over UDP" | The same authenticated frames in datagrams of up to 65,000 bytes, with a 32 MiB receive buffer. A loss resets the link |
| io_uring | "Try the log over io_uring" | TCP with a receive always submitted, so that an idle poll makes no system call. `SQPOLL` was not tried: it takes another core |

A first packet at the stated load, in us:

| Option | Series 1: median | p99 | Series 2: median | p99 | Primary's cores |
| --- | --- | --- | --- | --- | --- |
| Link thread, TCP | 47, 50, 48 | 205, 1,147, 2,294 | 38, 41, 50 | 104, 133, 137 | 16.9, 17.0, 16.9 |
| On the workers | 61, 64, 63 (1) | 934, 199, 827 | 51, 51, 53 | 143, 143, 156 | 15.9, 16.0, 16.1 |
| UDP | 38, 37, 37 | 270, 126, 2,654 | 29, 31, 28 | 102, 102, 82 | 17.0, 17.0, 17.0 |
| io_uring, a step's sends together | 51, 52, 51 | 158, 186, 147 | | | |
| io_uring, each send at once | 52, 56, 50 | 438, 197, 254 | | | |

(1) Before the second commit. The waiting workers all wrote the mutex's cache line, and the link thread spent 0.5-0.6 of
a core waiting for it.

The rate search:

| Option | Mpps | Primary's cores | Link thread's | Mpps for each core |
| --- | --- | --- | --- | --- |
| Link thread, TCP | 21.7, 26.9, 23.4 | 5.17, 5.25, 5.24 | 0.59, 0.63, 0.70 | 4.2, 5.1, 4.5 |
| On the workers | 25.0, 24.2, 26.7 | 4.72, 4.62, 4.61 | 0.10, 0.10, 0.09 | 5.3, 5.2, 5.8 |
| UDP | 22.2, 26.9, 25.3 | 5.02, 5.14, 5.26 | 0.58, 0.58, 0.65 | 4.4, 5.2, 4.8 |
| io_uring, a step's sends together | 21.7, 25.5, 24.7 | 5.15, 5.21, 5.10 | 0.60, 0.70, 0.63 | 4.2, 4.9, 4.8 |

## Wrong guesses

- **That a 7 us `send()` on a worker would cost throughput.** The highest rate did not fall, and the primary used 0.6 of a
  core less.
- **That I/O on the workers would shorten a first packet**, since it saves two hand-overs between cores. It added about
  10 us. The likely cause, not profiled, is that the sockets and the log move to another core at nearly every step.
- **That the system calls of the poll loop matter.** io_uring removes them and gained nothing.

## Choice

The link thread on TCP stays. It meets the target for the p99 on a quiet host, and its median was 38-50 us.
Two options were better in one respect each:

| Option | Gain | Why not |
| --- | --- | --- |
| On the workers | 19% more packets for each core (medians) | The first packet's median was over 50 us in every run, and the p99 of all packets was 84-90 us against 58-82. A worker that is descheduled during a step also stops every commit and the lease's renewal. With 16 workers it saves 6% of the cores |
| UDP | 10 us of the first packet's median | That is an upper bound. The experiment has no retransmission, flow control or congestion control, and needs the MTU of loopback. A real link needs all of that rewritten in user space, and a new wire format. It saves no CPU |

If cores at saturation come to matter most, the next step is I/O on the workers under backlog only. That was not built.
