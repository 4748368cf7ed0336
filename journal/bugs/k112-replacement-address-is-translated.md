# K112: subscribers' packets to a replacement's peer address are translated

**Found by** an independent tester (a model), area `operator`.

**Symptom.** After "Replace a machine", 20 of 20 SYNs to the new node's peer address were translated, and the old address stayed blocked, until the survivors restarted.

**Cause.** The list of own addresses was computed once, at the start.

**Fix.** Whatever sets the peers' addresses, a reload or a fleet's agent, also replaces that list. Workers read it through one atomic pointer.

**Test.** `OperationsPoolChange.AReloadReplacesAPeersOwnAddresses`.

**Cost.** One more load for a new connection.
