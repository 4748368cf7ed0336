# Lookups on a hanging disk blocked forwarded commands

- **Found by** a model, area: audit. Script: `open-audit/remote_lookups_block_forwarded_commands`.
- **Symptom.** After 40 abandoned `lookup --remote`, `switchover` failed with "cannot reach node a". One lookup took 110 s.
- **Cause.** Each request joined a thread that was blocked in a read, or behind one, and so kept one of the 32 places for peers' commands.
- **Fix.** A request waits for the slot without a second thread, and detaches a search that does not stop. A search that has used no CPU time for 10 s fails its request and those behind it.
- **Test.** `SearchSlot.NoCallerWaitsForAReadThatHangs`.
- **Cost.** None.
