# Turning on `wait_for_disk` in a rolling restart lost packets

**Found by** an independent tester (a model), area core. Rank 3.

**Symptom.** With `disk_sync_interval_ms = 1000`, the first restarted node lost 17 to 270 packets as the primary, and the group could stay `degraded`.

**Cause.** That node waited for two disks, while its peers still synced once a second, which exceeds the hold limit.

**Fix.** A heartbeat has the flag `kWaitsForDisk`. A node ignores its sync interval while a peer's last heartbeat has it.

**Test.** `DurabilityTest.NodesIgnoreTheirSyncIntervalWhileAPeerHasWaitForDisk` fails without the fix. The tester's script loses no packet.

**Cost.** One bit of the heartbeat, and more syncs until the restart is complete.
