# With `wait_for_disk`, a dropped stray RST took effect seconds later

**Found by** an independent tester (a model), area `core`. Rank 2.

**Symptom.** While two disks hung, an inbound RST was held and dropped, and valid segments passed afterwards. Once the disks worked, the connection expired after `tcp_transitory`.

**Cause.** The server's backlog kept the RST's request until the disks returned, and then ran it. It is [the same mistake](expired-request-reopens-ended-connection.md) in another queue.

**Fix.** Requests in the backlog expire after the hold limit too. Hints and reports do not, since their packets were emitted. Nor does a segment without SYN, FIN or RST whose row is reset:
discarding a challenge ACK would break a connection that survived before.

**Tests.** `StalledBacklogTest`, and `dropped_reset_closes_connection_later` with and without `--spread`.

**Cost and limits.** A RST that the primary runs within the hold limit still takes effect if its frame then expires before the batch is released. The next valid segment undoes it.
