# Service stops until `ftnat recover` after a clean stop and then a failure

**Found by:** The project's manual, as a documented limit.

**How it showed:** X stops cleanly while both peers are up, Y then crashes and stays down, and X starts again. X and Z have the whole state, but do
not serve.

**Cause:** X needs both peers' answers, since its disk may be a restored backup.

**Fix:** None is possible while the other promises hold. Suppose that either peer alone may admit that disk. Then X can start while Z is cut off, and
commit with Y. Now X's disk is restored from a backup of its stop, Y fails, and Z returns. X and Z have exactly the disks, the memory and the messages
of the first case, so they serve, and lose what X and Y committed. The manual promises that one stale disk is detected whichever other nodes are down.

**Test:** `tests/known_bugs/service_stops_until_recover` shows the limit. The mutant `accept_any_witness` is the attempt: it loses committed batches
in the simulator and in the Spin model.

**Cost:** `ftnat recover` resumes on the two, with no loss.

Letting one fixed peer admit the disk covers only the other's failure, and turns a crash of the chosen peer into a recovery. The fence is no proof,
since it can restart too. [restart-with-one-peer.md](../restart-with-one-peer.md) has those options, and the case of two replicas that are stopped during
a long fetch.
