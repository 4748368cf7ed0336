# K126: a recovery puts a moved address into two pools

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** An address moved while one replica was cut off from its peers. After a recovery from that replica, 71 ports had two live flows.

**Cause.** The ledger released an address on the primary's pool alone. The other two agents confirmed only that they had stored the ledger, not that their nodes had the change.

**Fix.** While a group gives up addresses, each agent reports the batch of its own node's policy once that is on disk. The release needs the primary's batch from every member that is not declared dead, and no running move.
Such a report stays true however old it is, which "caught up" would not. A recovery from backups can still bring an address back. If nobody has it, the ledger holds it for that group
again. If another group has it, the primary's agent reloads, so that it gets no new mapping, and ends its connections. Meanwhile [the nodes drop its packets](recovery-emits-from-moved-address.md).

**Tests.** `AddressPlannerTest.ReleasesOnlyOnceEveryLiveMemberHasSyncedThePrimarysPolicy`, `AddressPlannerTest.ChecksARecoveredPoolAgainstTheLedger`, and
`test_a_shard_that_recovers_from_backups_ends_the_connections_of_a_moved_address` in `tests/system/test_fleet_reports.py`.

**Cost.** An address does not move while a member is cut off or its disk fails.
