# A node that fetched the state discarded its counts

- **Found by** an independent tester (a model), area: the record of clients' requests.
- **Symptom.** One cut of 10 s, with no crash, lost the counts of 2,600 emitted packets.
- **Cause.** A fetch skips the batches that would have told the node which of its counts were logged. It dropped all unanswered ones, so as to count none twice.
- **Fix.** It repeats them. Within one epoch the primary already ignored duplicates. For a later epoch the node marks them, and the primary compares them with the last sequence number that the log
  has for that worker. Every node notes those numbers as it reads the answers, and a primary now logs the answers to its own counts too.
  For its own earlier epochs, whose batches it does not read, a primary uses the last number that it received. The mark also says in which epoch the counts were first sent, so a primary
  that has read the log since then accepts them from a worker for which it has no number.
- **Tests.** `TrafficCountTest`, for a deposed primary, a replica, counts that were logged already and a primary that returns to its role, and `FirstTrafficCountTest`. The simulator fails on any count that is added twice.
- **What remains.** A primary still drops the marked counts if it is the node that fetched, or has fetched too and has no number for the worker. Closing that needs the numbers in the snapshot.
- **Cost.** 32 bytes of log for each message of the primary's own counts, and one map lookup for each message of another node's.
