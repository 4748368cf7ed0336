# K138: a failed disk makes the agent withdraw a serving shard's routes

**Found by** an independent tester (a model), area `operator`.

**Symptom.** After the primary's file system was detached, or with 32 other admin clients, the node went on translating, but the shard had no route and could not be drained.

**Cause.** The agent reached its node only through `admin.sock` on that disk, and took a failed request for "not the primary".

**Fix.** The agent starts each node with a second admin socket, which has a random abstract name and its own limit of clients. Both ends check the other's user ID. A running node that does not answer keeps its routes, since a successor announces a higher epoch.

**Tests.** `test_a_primary_keeps_its_routes_and_follows_the_file_without_a_working_disk` in `tests/system/test_fleet_agent.py`.

**Cost.** One more thread in a fleet's node. A paused primary's routes stay until it resumes.
