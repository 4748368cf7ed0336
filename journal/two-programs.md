# Two programs, and a typed status

## The bench leaves the daemon

`ftnat` linked the generator, a seccomp supervisor that delays `fsync`, and a global pointer that shifted every reading of the wall
clock. A hidden subcommand ran a node under the control of a shared-memory file. None of that belongs in a production process.

| Option | Verdict |
| --- | --- |
| A build option that leaves the bench out | The tested and the shipped `ftnat` would differ, and `ftnat bench` would stop working for users |
| Faults injected from outside, with nftables and libfaketime | Needs root, and cannot stop a node between its lease check and its transmit |
| **A second program that links the same node libraries** | Chosen. `ftnat-bench` passes its decorators and its `Clock` through `NodeOptions` |

`ftnat` calls `execv` as soon as CLI11 sees the subcommand's name, so the options are defined once, and the process ID, signals and
exit code are the bench's own. It looks only in its own directory: a search of `PATH` could find another release. The cost is that a
local bench run measures the node's libraries inside `ftnat-bench`, not the file `ftnat`. The operations, promise and fleet tests run that.

## The status

The metrics, the health check, the commands, the fleet's agent and the bench each spelled the status keys as strings, and most took a
missing key for zero. A misspelled `state_divergences` would have made the bench pass a diverged replica. `NodeStatus` is now the one
definition. It is in `src/metrics` because that is the first layer that reads it.

Parsing is strict, which has a consequence that only a real upgrade from f00ffe8 showed: the manual said to install the package and then
check `ftnat status`, but the new command refuses the old node's reply. The steps now have the other order. A release that allows a
rolling upgrade must add its new members as optional ones.

In that upgrade all 1,108 connections were listed unchanged, 1,102 inbound probes had the same verdict and translation, and the group was
protected 1.4 s after the stop signal, with a lease of 500 ms.

## A crash test with the default lease

With a 25 ms lease, a busy machine deposes primaries by itself. To see what a test can assert there, 30 runs of three crashes had a node
or the generator paused at random for 20-250 ms, every 0.3 or 1 s on average.

| Result | Runs |
| --- | --- |
| More takeovers than crashes (up to 9) | 28 |
| The check `loss` failed | 23 |
| The check `snapshot_fetch` failed | 12 |
| A violation, an incomplete final probe, or protection not restored | 0 |

The test asserts the last row. It does not use `has_service_resumed`, which stays false while latency is high.
