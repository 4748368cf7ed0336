# A static mapping in use could not be removed

**Problem.** A reload was refused while the mapping had rows, and advised ending them first. At 50 inbound packets a second, a new connection opened between the two commands in 10 of 10 tries.

| Option | Verdict |
| --- | --- |
| Install the policy at once, and let the ended rows expire afterwards | Fastest. But snapshots would hold static rows without a mapping, the inside endpoint would keep its old external port through them, and the port could be given away while a stale node still emits by them |
| Log a first policy that marks the mapping as closed | Survives a takeover, but needs a format change, and an interrupted reload would leave a state that no file describes |
| Deny all new connections meanwhile | What a fleet's agent did for a moved address. It stops every subscriber. Deleted |
| Close the mappings in the primary's memory, end their connections, wait for the sweeper, then log the policy | Chosen |

A refusal has no log record, so the closed set needs none either. It is set while the workers are paused, so no row appears behind the scan. The reload's other conflicts are checked in that
pause, before anything is ended. After a takeover the mapping is open again, and the repeated reload starts over.

**Cost.** The reload waits for the sweeper, 2 to 3 s, and the operator's other changes wait behind it. A reload whose removed mappings have no rows is unchanged.

**Not changed.** Adding a mapping for an endpoint that has a dynamic port is still refused: the operator has not asked to end those connections.

**Tests.** `MappingRemovalTest`, and `OperationsPoolChange.AStaticMappingIsAddedRightAfterAnEndAndRemovedWhileInUse`, which replaces a test that expected the refusal.
The tester's script of [K107](bugs/k107-reload-after-end.md) expected it too. A copy that adds the mapping instead of removing it, with the same checks, passes.
