# One owner for the permission to emit

## Problem

`WorkerSignals` was a struct of public atomics. `Host`, `LogWriter`, `PortController`, `WorkerPool`, `LinkThread` and
the workers all wrote it, so the rule for when a frame may leave had to be collected from six classes. The workers and
the port controller owned their threads and read the machine's clock, so the simulator could not run them.

## Owners

| Datum | Type | Writer |
| --- | --- | --- |
| Epoch, fenced epoch, lease deadline, released and durable batch | `EmitPermission` | `EmitController`, its only friend |
| Offset of the group clock | `GroupClock` | `LogWriter` |
| Mode and pause | `WorkerControl` | `WorkerPool` |
| New records, backlog, the link task's sleep | `LinkFeedback` | Its own four methods: it is a handshake, so both ends call it |

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who reports the confirmed fence | The link task polls the port controller. One thread would write everything, but the link task may be asleep, so each takeover would gain a wake-up. Not built | The port controller calls `EmitController::confirm_fence` through `FenceClient`. It is the same single store as before |
| How to pause the workers | A mutex for each worker, as before. A task cannot hold one across steps, and on the simulator's single thread a worker would deadlock on it | A sequence counter that is odd during a burst, and a pause count. A burst costs one locked instruction instead of a lock and an unlock. A snapshot waits on the same counter, and so no longer for an idle worker's next iteration |
| Where a worker blocks | In `step`. The simulator's port cannot block, so an idle worker would ask for a step at once, forever | `step` returns a time and a `WaitReason`, and the thread spins, yields or blocks in the port |
| Whether `raise_fence` also steers | Two calls. All three far ends do both in one operation, so a second call would only add a round trip to a takeover | One call, in `Fence`. `Steering` has what moves traffic without fencing |

`Steering` and `Fence` are declared in `src/port`, not in `src/attach`: the ring and the tunnel implement them inside
their own protocols, and the tunnel's gateway calls them. Only the XDP queues get theirs from `src/attach`.

`step(now_ns)` has a trap. The time is read before the command, so after a new command it may predate the epoch's group
clock. The worker reads the clock again then, and also before each transmit.

## Cost

`packet_path_benchmark`, alternated, in nanoseconds for each packet, on a machine with a load average of 45 on 32 cores:

| Stage | Before | After |
| --- | --- | --- |
| `forward_packet` | 80.5, 76.3, 69.7 | 68.7, 73.3, 85.4 |
| `open_connection` | 1420, 1583, 1484 | 1441, 1603, 1188 |

The noise exceeds any difference. The benchmark does not include the worker's loop.
