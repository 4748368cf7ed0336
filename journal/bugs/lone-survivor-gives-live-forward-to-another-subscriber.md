# A lone survivor gave a live forward's port to another subscriber

- **Found by** an independent tester (a model), area: core.
- **Symptom.** A node was cut off during a `mapping add` without a port, and then ran alone. Its next such forward got the same port, 65535, and the first subscriber's flow reached the second.
- **Cause.** The search for a free port always started at the top.
- **Fix.** With unknown ports it starts in the second highest eighth of the address's unassigned ports, at a hash of the address and the recovery.
- **Test.** `UnknownPorts.AForwardAvoidsThePortsOfLostForwardsAndTheLowerHalf`.
- **Cost.** None. A lost forward that named its own port stays unknown, and a dynamic mapping can still take a lost forward's block, as any other of the upper half.
- **The script** waited for the lost flow's packet to reach somebody, and it is now dropped. A copy that accepts the drop, and requires the second forward to work on another port, passes.
