# After a refused MTU, no member of the shard could start

- **Found by** an independent tester (a model), area: fleet. Script: `open-fleet/refused_mtu_keeps_members_down`.
- **Symptom.** The shard refused an MTU above its interfaces' and stayed `protected`. Each node that crashed then exited at every start, and the second crash stopped the shard.
- **Cause.** The agent writes the newest file for its node, whether or not the shard has accepted it, and the node checked that file's MTUs at its start.
- **Fix.** Unless it bootstraps, a member starts with any MTU in its file. Once it has a primary, it exits only if the MTU in force is too large as well.
- **Test.** `test_a_member_starts_while_its_shard_refuses_an_mtu` in `tests/real_clients/test_routed_fleet.py`.
- **Cost.** A member whose interface is really too small exits after it has begun to join, and not before.
