# A replaced machine's disk counted as an intact state

- **Found by** a model, area: recovery, and first by simulator seed 500088091. Script: `open-recovery/k1_replaced_machine_loses_committed_flows`.
- **Symptom.** With a lagging replica and a second, empty machine, an automatic recovery dropped 1,000 of 1,000 synced flows, and could bind a port block twice.
- **Cause.** Every start takes a higher incarnation number, so the restarted old machine displaced its successor. Its disk was an original, and so passed for intact.
- **Fix.** A superseded node writes `state/superseded`, and then refuses to start. Peers also tell a node whose state ends before a batch that it had announced as synced, which is then not intact. They keep that batch in `state/peer-disks.json`, so it outlasts their own reboots, and in their run record, so it outlasts a restart with a failed disk. See [the design](../stale-disks.md).
- **Test.** `AutomaticRecoveryTest.ASupersededMachineStartsOnlyOnceItIsEmptied`, and `ReplacedMachineTest` with two mutants. `tests/known_bugs/replaced_machine_loses_committed_flows` runs it on real processes.
- **Cost.** A successor that the old machine displaces needs the operator too. One heartbeat flag and one small file, which 0.5.0 ignores, and a thread that replaces that file four times in the 73 s after a peer's start.
