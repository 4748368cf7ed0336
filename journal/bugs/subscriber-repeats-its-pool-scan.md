# `subscriber` repeated its scan of the pool at each election

- **Found by** `OperationsForwarding.NoCommandFails` under ThreadSanitizer. It made CI refuse a whole session's work.
- **Symptom.** With a switchover every 20 ms, `subscriber` failed after 5 s with "no replica has confirmed the state that this node would show".
- **Wrong guess.** From reading: a node with a lost tail waited instead of forwarding the request. That change did not help, and is undone.
- **Cause,** from a trace of each read. `read_committed_state` returns at once if the rows that it read were committed before. The fix for counters that fell made `subscriber` claim the node's last applied batch,
  which an election always raises. So each read, 120 ms for the scan of the pool, needed an interval without a lost tail, and 40 reads in a row had one to three.
- **Fix.** Two reads: the rows with their own batch, and then the counters alone, which takes microseconds.
- **Test.** The same test under ThreadSanitizer, which `.ci/run` has. Its cold case failed in at least 4 of 18 runs on a busy host. With the fix, 13 of 14 runs of either case passed at load averages of 150 to 240, and both passed in `.ci/run`.
  The other failed differently: `switchover` found another one running for all of its 6 s.
