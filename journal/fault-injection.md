# Injecting faults into real processes without root

## Problem

`ftnat bench` must run for an ordinary user, yet it has to partition nodes, slow their links and disks, move
their clocks and stop them at exact instructions. It also measures speed, so the means must cost nothing
when idle. Product code may not branch on being tested.

## Options and choices

Only the chosen option of each row was built; the others were rejected on paper.

| Fault | Rejected | Chosen |
| --- | --- | --- |
| Partition, slow link | nftables or netem need root. A proxy process adds two socket hops to every commit, and keeps delayed data alive after the node's crash | A decorator on `PeerNetwork` inside the node, driven by a shared page. Idle, it is a virtual call and a few loads |
| Crash | SIGKILL makes the kernel send resets, which a dead machine never does | SIGSTOP, and SIGKILL at the restart |
| Full disk | A small tmpfs needs a mount | `prlimit(RLIMIT_FSIZE, 0)`. The error is EFBIG, so code that reacts to ENOSPC in particular is not reached |
| Slow disk | A preloaded library must be found and installed | Seccomp notification on `fsync`, `fdatasync` and `rename`, installed only if the workload needs it. It also gives the exact stop point "snapshot written but not durable" |
| Wall-clock jump | libfaketime intercepts every clock read, the workers' monotonic ones included | An offset in `get_wall_time_ms()` |
| Cleanup | Signal handlers do not cover SIGKILL, and would be a second path | No handlers: the nodes have a parent-death signal, and a child removes the files once its parent is gone |

## What went wrong

- **Fixed start times are unsafe in a suite.** On a slow machine a fault could land before the previous node
  had caught up, turning two single failures into a double one. `[[fault_sequence]]` waits for protection.
- **The first failures were the checker's.** Three of the first four suite runs reported one double-bound
  port each. A TCP handshake that was retried after an outage kept its binding for the 240 s transitory
  timeout, although the connection then closed and the NAT rightly freed the port after 10 s.
- **Outages went to the wrong fault.** With faults 0.5 s apart, a replica's crash showed outages of 600 to
  1,200 ms: the packets in flight at the next fault were scheduled before it. Losses in the 50 ms before a
  fault now belong to that fault.
- **Overload never shed new connections.** The ring reported congestion at three times a queue's share of the
  buffers, which no queue reaches when all are backlogged. The `slow_workers` test, which overloads a node at
  15,000 packets/s, showed no `overload` drop at all.
- **A catch-up need not involve a snapshot.** A node whose log is still retained catches up from the log, so
  the stop point in the snapshot transfer never fired. It now also fires in the log.
- **The cleanup child did not parse its second path**, and leaked the files after every signal. Only the test
  that sends SIGINT and SIGKILL to a real run showed it.
- **Takeovers with no fault, on two cores.** The suite's nodes sometimes lost their primary in the first second.
  The first guess was plain CPU starvation. Sampling `wchan` showed workers blocked in `mmap`: a worker's first
  allocation maps its malloc arena, while the first snapshot held the mmap lock in `MADV_POPULATE_WRITE`. With 24
  nodes on 2 cores and a 300 ms stall timeout, 9 of 64 starts had a takeover. Prefaulting by touching pages left 1,
  and creating the arena when the thread starts left none.

## Evidence

On a 32-core machine with a load average of 30 to 50 from other work, unpinned:

| Run | Faults | Violations |
| --- | --- | --- |
| Random faults, scale 0.002, timeouts of 1 to 30 s, lease 200 ms, each of the four replication modes | 4 x 120 | 0 |
| The same at scale 0.01 with 4 workers and a lease of 8 ms, `dependency`/`hot` and `all`/`cold` | 2 x 150, 164 takeovers | 0 |
