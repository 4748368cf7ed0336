# K141: an idle, stalled `bulk` or `peer-dial` thread blocks the link thread

**Found by** an independent tester (a model), area `packet fixes`.

**Symptom.** A replica's `bulk` thread was stopped in its idle wait. At the primary's stop or crash that replica ceased to answer, so the third node had no quorum.

**Cause.** The threads of the `Connector` share one condition variable, which is notified under a mutex that the link thread takes. A notification in glibc 2.36 waits until the threads that it woke earlier have run.

**Fix.** `FutexCondition`, whose notification is one increment and one wake-up. The audit trail and the logger use it too, and each thread of a `ThreadPool` has an `Event` of its own.

**Test.** `FutexCondition.AStalledWaiterBlocksNoNotification`, which fails with `std::condition_variable`.
