# With `wait_for_disk`, an outage of two disks loses traffic counts

**Found by** an independent tester (a model), area `core`.

**Symptom.** Syncs hung on two nodes for 45 s at 200,000 packets a second. 3.5 of 9.2 million emitted packets were never counted.

**Cause.** The primary [serves no counts while nothing is released](k28-memory-without-disks.md), and a worker discarded them beyond 32 MiB.

**Fix.** Beyond that limit a worker adds the counts up by subscriber and direction. Once the primary answers again, it sends them as entries of the mean length,
at up to 1.3 million a second. Packets and bytes stay exact, and the log's format is unchanged.

**Test.** `CountTotalsTest.NoCountIsLostWhileThePrimaryAnswersNothing`.

**Cost.** During such an outage, up to 40 bytes for each subscriber and worker. The counters lag until the totals are sent, and a node that stops before that loses its share.
