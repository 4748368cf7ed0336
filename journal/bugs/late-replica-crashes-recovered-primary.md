# A late replica's tail crashed the recovered primary

- **Found by** an independent tester (a model), area: recovery, in the unreleased [log tail](../log-tail-after-recovery.md).
- **Symptom.** After a power loss the primary died of SIGBUS, at the 4th and the 12th attempt, and the group had no primary until another recovery.
- **Cause.** It read a replica's tail from a mapped log file, while its first snapshot's cleanup freed that file by truncation.
- **Fix.** Every mapping of a state file holds a shared `flock`, and a removal truncates only a file that it can lock exclusively.
- **Test.** `FileSystemTest.AReaderKeepsTheBytesOfAFileThatIsRemoved`, which died of SIGBUS without the fix. The tester's script then passed 12 attempts with its stall, where it had failed at the first.
- **Cost.** Such a file is freed at once when its reader ends, which can delay one sync.
