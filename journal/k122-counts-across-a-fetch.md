# A node that fetched the state discarded its counts

- **Found by** an independent tester (a model), area: the record of clients' requests.
- **Symptom.** One cut of 10 s, with no crash, lost the counts of 2,600 emitted packets.
- **Cause.** A fetch skips the batches that would have told the node which of its counts were logged. It dropped all unanswered ones, so as to count none twice.
- **Fix.** It repeats them. Within one epoch the primary already ignored duplicates. For a later epoch the node marks them, and the primary compares them with the last sequence number that the log
  has for that worker. Every node notes those numbers as it reads the answers, and a primary now logs the answers to its own counts too.
- **Tests.** `TrafficCountTest`, for a deposed primary, a replica, and counts that were logged already. The simulator fails on any count that is added twice.
- **What remains.** A primary that has no number for the worker still drops the marked counts: if it has fetched too, if it is the node that fetched, if it also had the previous epoch, or if that
  worker has had no counts logged. Closing that needs the numbers in the snapshot.
- **Cost.** 32 bytes of log for each message of the primary's own counts.
