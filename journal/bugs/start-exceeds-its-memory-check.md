# A start could need 1 GiB more memory than its check allowed for

- **Found by** a model, by reading `src/recovery`.
- **Symptom.** Not seen in a run. A machine with barely enough memory for the tables passed the check, and could then run out of it while it loaded a long log.
- **Cause.** Eight threads each unpacked a whole log file, 128 MiB, into anonymous memory. The check counted only the tables and the log buffer.
- **Fix.** [A load reads pieces of 4 MiB](../fast-start.md) into buffers that it reuses, and the check adds 192 MiB for them.
- **Test.** `UnitReaderTest.ALoadHoldsOnlyAPieceOfALogFile`. It was not run against the old loader, which read each file whole.
- **Cost.** A configuration within 192 MiB of the machine's memory is now refused.
- **Left.** A piece grows to hold one unit, such as a large policy batch. A start with a smaller table than the saved one still loads both.
