# A forwarded `--end` took effect seconds late

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** 1.1 s instead of 0.1 s for 100,000 connections. A regression of [K22's fix](k22-command-after-a-crash.md).
- **Cause.** One message for each announced connection.
- **Fix.** One for each 64 KiB.
- **Test.** Only the tester's script.
- **Cost.** None.
