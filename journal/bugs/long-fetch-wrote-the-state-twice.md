# A fetch that outlasted the log wrote the state twice

- **Found by** a model, area: fullsize (item 1).
- **Symptom.** At the load of `carrier.toml` a restarted node was protected after 102 s, of which 54 s were its own snapshot.
- **Cause.** The download had one thread at each end, and outlasted the log. The log's reset cancelled the copy on disk, which belonged to one log ID.
- **Fix.** [Four streams and a larger default log](../parallel-transfer.md). The copy gets its log ID when the fetch ends, and becomes the base of an increment.
- **Tests.** `Overflows/FetchToDiskTest.*`, `ExtraStreamTest.*`, `ConcurrentLoaderTest.*`, `DiskWaitTest.*`, `LogSizeTest.*`.
- **Still open.** The return took 21.3 s with the larger log, and did not end within one run with the smaller one.
- **Cost.** Nine more threads, which sleep outside a fetch, and 24 more bytes for each entry where memory is ample.
