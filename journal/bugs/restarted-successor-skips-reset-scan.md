# A successor that has just restarted does not repeat the scan for RSTs (open)

- **Found by** an independent tester (a model), area: the promises. Script: `restarted_successor_skips_reset_scan`, which is not in the repository.
- **Symptom.** A replica emits challenge ACKs on stale rows, crashes and restarts. The primary hands over to it before its scan ends. 200 of 200 connections with a stray RST end, with ample room.
- **Cause,** from reading. Only a node that saw the failure repeats the scan.
- **Fix.** None was tried. The tester suggests that a process which becomes the primary soon after its start treats its predecessor's unclean end as a failure, with a window of 12 s. That pins six times as many RSTs as a crash does, and each of the last three changes to the pins had caused a new bug. So it was not begun in the release's last two hours.
- **Test.** `StaleRowTest.ExpectedFailureARestartedSuccessorDoesNotRepeatAnUnfinishedScan`.
