# A command failed, though it had taken effect

- **Found in** the project's journal.
- **Symptom.** The primary was killed 250 ms into a `reload` or `connections --end` that a replica had forwarded. 11 of 12 failed, and had taken effect.
- **Cause.** The forwarding node repeated a command only if the primary had answered that it was none.
- **Fix.** It now repeats a reload on the next primary, which applies the settings or [confirms them](k1-durable-commands.md).
- **Test.** `OperationsElections.AForwardedReloadSurvivesACrashOfThePrimary`.
- **`connections --end`** cannot simply be repeated: it would omit what the crashed primary ended, and could exceed `--limit`. So the primary announces the connections to the forwarding
  node, and waits for its acknowledgment, before it ends them. After a crash the next primary ends the same ones (`OperationsElections.AForwardedTerminationSurvivesACrashOfThePrimary`).
- **What remains.** Any command still fails if the node that it is connected to crashes.
- **Cost.** A forwarded `--end` sends each line twice, and the forwarding node holds up to 500,000 of them.
