# A command delayed a node's stop

- **Found by** a model, area: the operator's fixes. Script: `slow_forwarded_listing_delays_stop`. Reading every wait of a request found the other cases.
- **Symptom.** With a slow reader of `connections --end --all` on a replica, the primary's stop took 9 to 22 s. A forwarded request or reply that was missing held a stop for over 2 s,
  and a `reload` whose read of the file hung held it for ever.
- **Cause.** After a stop, a peer's channel ended only once it had made no progress for 2 s. The scans of the table looked for their client only when they wrote a line.
- **Fix.** Every admin channel has one deadline, 250 ms after the stop begins. After it nothing waits, and only a reply's last line is sent. The next primary finishes a `--end` from its announcements.
  Each scan checks its client, a queued reload is not parsed, and the file is read on a detached thread.
- **Test.** `RequestForwarder.AStopEndsAPeersListingHoweverFastThatIsRead` in simulated time. `OperationsApiStop.*` send every path of `openapi.json` through the API and the socket, and require 2 s.
- **Replaced checks.** `OperationsMappings.ARunningRemovalDoesNotDelayAStop` allowed 15 s on a busy host, and the script 6 s. Both now allow 2 s. A wait for a client prolongs every stop and a busy host only some,
  so there the fastest of up to ten stops counts; `.ci/full` takes the first. The simulator's 6 s and 20 s (K51) stay: it counts them only while it sees a cold replay or a fetch, which are the two documented waits, and no host affects them.
- **Remains.** The parse or the compilation of one very large file is not interrupted, nor is the configuration monitor's read, nor `upgrade finalize`'s write of the minimum level.
  With that write on a hanging disk, the stopped primary had no successor after 10 s, against 0.1 s without the command (`tests/known_bugs/finalize_on_hanging_disk_delays_stop`, one run each).
- **Cost.** A read-only listing that a cold replica has forwarded fails if the primary stops during it.
