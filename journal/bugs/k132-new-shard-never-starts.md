# K132: a new shard never starts

**Found by** an independent tester (a model), area `fleet`, and the project's notes.

**Symptom.** It stayed `not_serving` if it was added just after a machine's crash, was removed and added again while one agent was late, or if its first processes died.

**Cause.** A repair needed a primary. Groups of one name share a key, so new members accepted an old one. Only a member's first process could bootstrap.

**Fix.** Every process may bootstrap until the first epoch ([K128](k128-second-bootstrap.md)). A lost member of such a shard is replaced after `machine_timeout_s`. Replacing it at once acted on the reports of a restored etcd, and the address model then had 88 of 100 runs with complete groups, where it requires 91. A name is not placed while its earlier group has a claim.

**Tests.** `FleetReportsTest.ALostMemberOfANewShardIsReplacedUntilTheFirstEpoch` and `AddressPlannerTest.BlocksAShardsNameUntilItsEarlierGroupHasStopped`. Only the script of the find covers the third trigger.

**Cost.** Adding a removed shard's name again waits for every machine that is not declared dead.

**A fourth trigger,** found by an independent tester (a model) of this fix: a first member on a full disk. It is replaced too (`FleetReportsTest.AMemberOfANewShardThatCannotStartIsReplaced`).
