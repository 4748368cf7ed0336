# `recover` reports a node as absent that it has waited for

**Open. Found by** an independent tester (a model), area operator. Rank 3; a regression of the wait for a paused node.

**Symptom.** A node that is paused for 400 ms around the command takes part, but the output says that it does not.

**Cause** (from reading). `recover_group` uses the peers' reachability from before that wait. A fix to try: read it when the election starts.

**Test.** `recover_misreports_awaited_node` is an expected failure.
