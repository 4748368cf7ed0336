# `wait_for_disk` trusted one disk

- **Found in** the project's manual, which stated it as a limit.
- **Symptom.** The primary's disk was the fastest. After a power loss, 14 of 15 recoveries on the other two nodes lost 12 to 51 connections.
- **Cause.** A batch was released once any disk had it, but any two nodes may recover.
- **Fix.** A batch is released once it is durable. Replicas now hand committed batches to their disks at once, and announce a sync within 250 us instead of with the next heartbeat.
- **Test.** `DurabilityTest.WaitForDiskSurvivesARecoveryWithoutTheFastestDisk`. The tester's script lost nothing in five recoveries.
- **Cost.** With `wait_for_disk`, a packet waits for the second fastest disk and one more message. Two failed disks, not three, stop the packets that change the state.
