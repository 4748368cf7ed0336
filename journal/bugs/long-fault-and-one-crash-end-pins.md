# One crash after a long fault ended the pins of that fault

- **Found by** a model, in the release's check of the promises: `long_fault_and_one_crash_end_pins`. Rank 1, while room is short. The limit on pins had caused it.
- **Symptom.** After a stall or blocked TCP of 16 s and one crash, 100 of 100 connections whose challenge ACK had been emitted ended.
- **Cause.** The fault had one window and the crash a second. `PinCensus` spares only the latest 13 s of pins, so it ended those of the first window, which alone had lost reports.
- **Fix.** A node that has been withdrawn without a fault since its episode's window was recorded has passed no further segment, so its crash has no window. That also saves up to 12 s of pins.
- **Rejected:** no window for any node that was merely degraded. It still has a lease, and passes stray packets. Its crash therefore counts as a repeated failure, which is a known issue. So does a crash after a cut, or after stalled threads: the first version covered those, and [caused a new bug](withdrawn-nodes-crash-pins-nothing.md).
- **Test.** `LongFaultTest.ACrashEndsNoPinOfStalledStreams`, and `LongFaultTest.ExpectedFailureACrashEndsThePinsOfStalledThreads` for the rest. The script passes with `--blocked-tcp`.
