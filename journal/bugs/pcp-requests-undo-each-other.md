# Two PCP requests for one port undid each other

- **Found by** a model, areas: features and limits. Script: `open-features/pcp_requests_undo_each_other`.
- **Symptom.** Two MAPs with different lifetimes, or a MAP and its deletion, within one disk sync got no response. At 10,000 such requests a second, one subscriber filled the queue of disk waits, and about 70% of the others' MAPs, first GRE packets and unreserved SYNs were dropped.
- **Cause.** A request ran again after its wait, found the other's change, wrote the row and waited again. The queue had a limit for each node, but none for a subscriber.
- **Fix.** A MAP's response is decided once and kept with its wait. A packet still runs again, since that clears its row's flag, and changes nothing that another one waits for.
  A subscriber may have three times as many waits as there is room left, and always 16. A fixed small share was rejected: it would drop an ordinary burst of one subscriber while the queue is empty.
- **Test.** `LateRequest.PcpRequestsForOnePortAreAnsweredAfterOneSync`, `OneSubscriberLeavesDiskWaitsForTheOthers`.
- **Cost.** One subscriber alone gets three quarters of the queue instead of all of it.
