# Reloads of new peer addresses stopped all traffic

**Found by:** An independent tester (a model), in the area operator.

**How it showed:** The file gave all running nodes new ports, and `reload` ran on two hosts. Both exited with 0, and 100 of 100 flows stopped until
the nodes were restarted.

**Cause:** A reload replaced the addresses of peers that were still connected at their old ones.

**Fix:** A reload that changes a reachable peer's address is refused unless two running nodes keep theirs. Replacing a machine that is down, and
moving one node of three, work as before. A fleet's agent is exempt, since its moves have their own checks.

**Test:** `OperationsReloadCheck.ReloadRefusesPeerAddressesThatLeaveNoQuorum`. In the tester's script both reloads exit with 2, and no flow stops.

**Cost:** Several addresses change one at a time, or with a stop.
