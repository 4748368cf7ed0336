# Opening the data of format version 1

## Problem

The log on disk holds inputs, not rows, so it replays only under the rules that wrote it. The fixes to the TCP tracker and the
port pool change those rules. f00ffe8 also treated a file of another version as corrupt: it ignored it, and deleted it at its
next snapshot.

## Options

| Option | Verdict |
| --- | --- |
| Require a clean stop, which leaves no log | A crash before the upgrade would lose up to a minute of connections and audit events |
| Keep the old rules in `src/nat` behind a revision | That is what the replay revision did. Every later change would have to preserve them |
| Freeze a copy of `src/nat` | About 3,000 lines, most of them locks, indexes and admission checks that replay does not need |
| **Replay each subscriber alone, in ordered maps** | Chosen. A logged record has passed every check and names its block, so it needs only its subscriber's rows |

Records are sorted by subscriber in rounds of 8M, which end at a barrier. A subscriber's maps exist only during its turn, so a
connection takes 48 bytes between rounds. The block changes are applied afterwards, in each address's order. The result goes
through a real `NatState`, its validation and the ordinary snapshot scanner, so the migration has no writer of the current format.

## Checks

At the commit that added the migration the rows were unchanged, so `compute_digest()` could be compared between f00ffe8's load
and the migration followed by a load. The states were hard-linked from a running `ftnat bench` of f00ffe8. Digest, counters,
position and audit events were equal in all seven.

| State | Connections | Directory | f00ffe8's load | Migration | Peak memory |
| --- | --- | --- | --- | --- | --- |
| `peer-to-peer.toml --scale 0.02`, three nodes | 166,000-182,000 | 31-69 MB | 0.3 s | 0.3-0.4 s | 87 MB |
| `under-attack.toml --scale 0.02`, blocks of 1 port, a rate limit, three nodes | 317,000-359,000 | 33-84 MB | 1.5-2.1 s | 2.1-2.5 s | 913 MB |
| `kenmare.toml`, 95 s of log, one node | 22,552,752 | 3.8 GB | 42 s | 42 s | 3.8 GB |

Four threads, on 32 cores with a load average of 40. Loading the migrated snapshot of the last row took another 18 s.
300 copies of the crash fixture with random truncations, bit flips, appended bytes and missing files gave 44 different
positions, each the same as f00ffe8's.

## Wrong guesses

- A test expected node a's disk to have the end of the log. Node a had been deposed and had fetched the state again, so its
  newest log has no snapshot, and f00ffe8 too loads it 136 batches short. The fixture keeps that case.
- The first capacity check refused any state above `max_connections`. By the slot allocator's code, a promoted replica can
  exceed it by the slots that it had taken for replay.
- A wrong checksum does not prove that a file is corrupt, since a later format may compute it differently. A plausible header
  with a higher version therefore refuses the start. The price is that one flipped bit in that field does too.

## A corrupt version field

The first migration took any plausible header for a later format version, on the guess that a later version
might change the checksum. The fault suite's corrupt disk then hit byte 12 of a short log file, and the node
refused to start ("has format version 8") instead of ignoring the file and fetching the state. The version now
counts only under a valid checksum, and the first 14 bytes of a unit are the same in every version.
