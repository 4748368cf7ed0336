# By default, a power loss of all nodes breaks the newest connections

- **Found in** the project's [journal](../power-loss.md).
- **Symptom.** Connections that opened in the last milliseconds before all three nodes lost power are missing after the recovery.
- **Cause.** Their first packets left once two memories had the connection, and before any disk did.
- **Why the mode has no fix.** Take two runs that differ only in which inside endpoint sent the last first packet, and cut the power before its sync. All disks are equal in both runs, so no recovery can
  deliver the reply correctly in both. The packet must therefore wait for the disks, which is `wait_for_disk = true`.
- **Not changed:** the default. The failure model is one machine at a time, and waiting would add a sync to every packet that changes the state, and stop those packets when two disks fail.
- **Tests.** The simulator's power losses check that the default binds no port twice, and that `wait_for_disk` breaks no connection.
