# A fast clock extended a shard catalog

- **Found by** an independent tester (a model), area operator, as a lead from reading.
- **Symptom.** On a machine whose clock was an hour ahead, `.shards.json` claimed to be complete for the next hour. The test below shows that. If its agent then lost etcd, `lookup --fleet` would take the list as proof that no shard
  had been added, and be certain of "no subscriber" for a new shard's port. That consequence was not run.
- **Cause.** The list's end was a time of the host's clock, while the trails have the time that the three nodes' clocks agree on.
- **Fix.** The agent subtracts the most that its clock is ahead of any of its members' shards.
- **Test.** `test_a_fast_clock_does_not_extend_the_shard_catalog`.
- **Cost.** None.
- **Remains.** A machine without a running member has no other clock to compare with. Its own lookups are uncertain anyway, since it has no current trail, but its list can mislead in a `--directory` copy that has other machines' trails.
  After a step of the clock, the list is wrong until the node's next clock sample has reached the agent.
