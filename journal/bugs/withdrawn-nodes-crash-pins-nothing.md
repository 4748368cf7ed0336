# A withdrawn node's crash pins no RST

- **Found by** an independent tester (a model), area: the fixes of the core. Script: `withdrawn_nodes_crash_pins_nothing`, which is not in the repository.
- **Symptom.** A replica with one stalled worker emits challenge ACKs on its other worker, and crashes once. While room is short, 100 of 100 connections end. [An earlier fix](long-fault-and-one-crash-end-pins.md) caused that; 0.5.0 has no pins, and ends them too.
- **Cause,** from reading. `LostReportDetector` assumes that a withdrawn node passes no segment, but one that withdrew for a fault keeps its lease.
- **Fix.** The crash of a node with a fault has a window again. That undoes the earlier fix for stalled threads, whose node has a fault but no lease: heartbeats do not tell the two apart.
- **Test.** `StaleRowTest.ACrashOfANodeWithOneStalledWorkerPinsItsLastResets`, which failed first. The script passes.
