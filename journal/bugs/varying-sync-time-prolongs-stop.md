# Varying sync times made snapshots many times slower

- **Found by** a model, area: the fixes of the disk writer.
- **Symptom.** With syncs of 0 to 160 ms, a clean stop with 2M connections took 21 s instead of 2.2. The sync window had caused that.
- **Cause.** The window took the shortest sync for the latency, and all jitter for a backlog.
- **Fix.** [The latency is a mean](../snapshot-sync-window.md).
- **Test.** `SyncPacer.AVaryingLatencyDoesNotKeepTheWindowSmall`.
- **Cost.** That stop takes 3.0 s.
