# A lowered limit let the controller overcommit a machine's memory

- **Found by** a model, area: upgrade (`lowered_limit_overcommits_machine`).
- **Symptom.** One `apply` lowered a shard's `max_connections` from 5M to 100,000, and the next added a shard. The nodes then used 1,484 MiB on machines of 1,200 MiB.
- **Cause.** The placement and `apply` estimated each member by the file, but a node keeps its table until it restarts.
- **Fix.** Each agent reports its node's table capacity, and both count the larger of that and the file's. 0.5.0 ignores the new key.
- **Test.** `FleetPlanner.CountsATableThatIsLargerThanItsShardsLoweredLimit` and `FleetAgentTest.AMemberTakesTheMemoryOfItsTableUntilItRestartsWithALoweredLimit`.
- **Cost.** The new shard stays `unplaced` until those agents have been restarted.
- **Remains.** A member under an agent of 0.5.0, and one that is yet to be placed, count by the file, although the latter's table must hold the slots that its group has used.
