# `fleet status` ignored a dead gateway

**Found by** an independent tester (a model), area connectors. Rank 2.

**Symptom.** With one of its two gateways dead, a shard was `protected`, although its primary said `degraded`. One crash then stopped all traffic.

**Cause.** The agent reports such a member as protected, so that a gateway blocks no move, and the status used the same flag.

**Fix.** A shard is `protected` only if its primary reports no reason against it.

**Test.** `FleetReportsTest.AShardThatLacksAGatewayIsDegraded` fails without the fix. The tester's case is now `degraded`.
