# A load that ran out of memory ignored the rest of the log

- **Found by** a model, by reading `src/recovery`.
- **Symptom.** Not seen in a run. A failed `mmap` for a packed log was reported as a read error, and the node started from an earlier state.
- **Cause.** The loader took every `std::system_error` for a fault of the disk.
- **Fix.** ENOMEM fails the start. In the same pass, rows that fail the rebuild in a smaller table count as damage instead of failing an assertion, and `FetchedSnapshot::release_claim` cancels under its lock. Those two have no test: no input or schedule for them is known.
- **Test.** `LoadMemory.AFailedAllocationIsNoDamage`.
- **Cost.** None. The memory for the unpacked logs was [a bug of its own](start-exceeds-its-memory-check.md).
