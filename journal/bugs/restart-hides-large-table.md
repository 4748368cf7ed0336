# A restarting member's large table did not count

- **Found by** an independent tester (a model), area: the fixes of the fleet. Script: `restart_hides_large_table`, which is not in the repository.
- **Symptom.** A shard had used 600,000 slots, and its `max_connections` was lowered. While an agent restarted, the controller placed a waiting shard on that machine, whose nodes then used 949 MiB of 900.
- **Cause.** [An agent reports](lowered-limit-overcommits-machine.md) the file's capacity until its node votes, although the node keeps a table for the slots that the group has used.
- **Fix.** The controller counts a member that does not vote with the largest table that its shard reports. Nothing new is stored or sent, and nothing changes while no table exceeds its file's.
- **Test.** `FleetPlanner.CountsAStartingMemberWithItsPeersTable`.
- **Remains,** from reading. While all three members start at once, none reports the larger table.
