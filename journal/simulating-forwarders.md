# Simulating a group whose nodes all forward

## Finding what a frame depends on

The simulator used to watch a frame's TTL: the worker rewrote the frame at its verdict, so the row's batch at that moment was
the dependency. Frames now stay unmodified until they leave, and the verdict may come from another node.

| Option | Result |
| --- | --- |
| Wrap `decide_route` with the linker | Not built. A request has no packet ID, and a steady packet makes no request |
| Read the emitting node's row at the transmit | Not built. The row may be newer than the verdict, or not replayed yet |
| Keep every version of every connection that a primary writes, and search for one that passes the packet | Chosen. The same history checks refreshes, terminations, staleness and the freeing of ports |

The old outage ended when any later packet was served. Steady packets now pass throughout an election, so that figure would be
zero. Each packet has a limit on its delay instead.

A seed takes about 0.14 s instead of 0.055 s, since heartbeats are up to 12 times as frequent. The profile is flat: no function has more than 5%.

## Bugs found

The first 200 seeds of the new core broke a safety check in two ways. The rest are failures of liveness or of the limits.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With `output_commit = "all"`, a packet left uncounted | A node that skips batches forgets its unanswered counts, which looked like their answer | It drops the frames that wait for them |
| The log did not continue the state | A truncation released the dispatcher's lock before it moved the rows' position, so a step could fold removed batches | Both happen under the lock |
| Two counts never arrived | Counts were sent only under a lease, which a demoted cold node never gets again | They are sent without one |
| A primary with a stalled worker kept its role | The stall delays the replicas' requests, so they were degraded too, and refused the handover | A late worker is a fault of its node. A target needs only a recent barrier |
| No election while Acks were lost | A replica commits what it stores, and took that for the primary's progress | It reads the primary's commit index |
| A primary on a bad link won the next election | It has the longest log | It is ineligible for 20 ms after its term |
| Two candidates for 16 ms | The deposed primary's batches still arrived, so each voter was ahead of the other's request | A candidate and its voter freeze their logs |
| 293 epochs in 5 s on a network that is slow everywhere | The commit timeout had no back-off | Each successor of a lagging primary gets twice the grace period |
| A second takeover after the first, or after a pause of all nodes | The primary compared its health with a peer's from before the event | The peer's heartbeat must answer one that was sent during the degradation |
| A cold switchover delayed packets by up to 50 ms | It aborts an increment, whose worker pause lasted through the back-off | The pause covers only the writes |
| A cold node lost its last inbound frames | It withdrew and stopped its barriers at the same moment | It withdraws half a lease earlier |
| A cold primary's clean stop lost packets | Spread steering moved traffic among withdrawn nodes, and the drain ended before the successor's replay | Traffic stays, and the drain starts after the handover |
| A cold primary with a stalled worker waited for its successor's whole replay | It chose the first peer, although the other still forwarded | It prefers the healthier peer |
| A clean stop of all nodes lost counts | The idle nodes left first, and the busy one emitted without a quorum | A drained node waits for its draining peers |
| A 3 ms scheduling gap cost a cold group 370 ms | The 25 ms election timeout of cold standbys was missing | Added |
| Replay diverged after a truncation | A new primary dropped the staged rules. Its epoch was then replaced by the rest of that reload | The stage changes only in a committed epoch |
| A packet left ahead of its refresh (2 of 86,400 seeds) | A descheduled worker applied a newer barrier to its old clock reading. The group clock had stood still in between, so the result was 21 ms before the arrival | No estimate precedes the barrier's clock |
| No snapshot on disk for 4 s | A retry waited four times the failed attempt's duration, which included a pause | The delay follows the attempt's bytes |
| A fetch never ended | A replaced fetch backed off for 50 ms, in which the next one's small log filled | No back-off after a replacement |
| A fragment was lost between two healthy nodes | Probably a full connection, which dropped the report. Both seeds had a burst after a pause | Reports wait, up to 128 KiB for each peer |
| A demotion lost 1 ms of rule hits | They were flushed by a timer | They are logged with their requests |
| A node with a round trip of 30 ms called itself healthy | Its delay limit grew with its own election timeout | The median of the three timeouts caps it |
| Two takeovers for one bad link (2 of 9,600 such faults) | A candidate that heard the primary again withdrew after its vote. A vote made the faulty former primary eligible | Neither happens |
| `ftnat recover` was refused for good after one attempt had timed out | The restarted nodes had adopted the primary's epoch, and counted as its quorum | Only an admitted follower counts |

## Wrong guesses

- The back-off's first version left the lag flag set on the winner, so four forced elections 600 ms later raised the grace period to
  150 ms (seed 12005). Clearing the flag made each long term reset its node's back-off. A term that ends degraded now continues it.
- The counts that a stop of all nodes lost were first put down to a stale disk in that seed, and allowed. The bench then lost 327 with intact disks.
- A refused reply (seed 796) looked like a stale node. The primary had paused, and its own clock, which was ahead of the last commit, had expired the flow.
- The mutant that reads a lost tail survived at first: the new primary repeats the same requests, so a committed version passed the
  packet too. Its script now lets the flows expire and blocks those requests.
- Two mutants that grant a lease too early crashed at the bootstrap, where there is no policy yet, and so seemed to survive. They now spare the first batch.
- The early packet was put down to the 1 ms by which each epoch advances the clock, and then to a version that the checker had missed.
- Another packet that left uncounted (seed 316651) had nothing to do with its two replaced machines. The simulated network carried messages on a
  new connection before it announced it, so count 32 followed count 17. `SocketNetwork` does both in one step.
- Four times the election timeout's excess is too little for an outage: 7 of 800 seeds with only half-working links fail, against 1 with six times.
  The commit timeout has three election timeouts, and its detector may need two probes.

## Left as it is

- With `wait_for_disk`, a node's log can evict batches before they are released. The node then forgets its unanswered counts, as after a fetch.
  Seed 512676 lost 15 with two failing disks and a log of 433 batches. The checker does not allow this, so such a seed fails.
- A frame that the fence drops is counted, since its node cannot know.
- If the primary's incoming link drops large messages, one replica's stream may stall while the other still commits. Traffic leaves that
  replica after 20 ms, but the frames that it holds wait for the election or the hold limit.
- A fault of the primary degrades every node, so for 500 ms the faulty one ranks equal to the others whenever its link works for a moment.
  It then causes a second short outage (seed 100485).
- A node whose restored disk its witness confirms exits as superseded, if the other peer knows of a later run that was never admitted
  (seed 242). It cannot tell that run from a replacement machine. The next start succeeds.
- If a cold takeover outlasts the read lease, spread steering divides the traffic between both standbys. The winner serves its share late,
  and the other's is lost, as it would have been at the dead primary (seed 304095).
