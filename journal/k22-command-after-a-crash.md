# A command failed, though it had taken effect

- **Found in** the project's journal.
- **Symptom.** The primary was killed 250 ms into a `reload` or `connections --end` that a replica had forwarded. 11 of 12 failed, and had taken effect.
- **Cause.** The forwarding node repeated a command only if the primary had answered that it was none.
- **Fix.** It now repeats a reload on the next primary, which applies the settings or [confirms them](k1-durable-commands.md).
- **Test.** `OperationsElections.AForwardedReloadSurvivesACrashOfThePrimary`.
- **What remains.** `connections --end` still fails with "may or may not have taken effect". A repetition would exit with 0 and omit the connections that the crashed primary ended, and could exceed `--limit`.
  Any command still fails if the node that it is connected to crashes.
- **Cost.** None.
