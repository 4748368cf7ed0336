# A stray RST could still end a connection at a crash

- **Found by** a model, from reading; it is the rest of K9 after [the pin](crash-loses-challenge-ack.md) and [its windows](old-resets-are-pinned.md).
- **Symptom.** At format level 1, with room short, a live connection ended after a stray RST and one node's crash in two cases: the RST came near the idle timeout or before a reload of the timeouts, or about 15 further failures followed.
  The test for the reload found a third, which needs no failure: a lowered timeout made the primary ignore a replica's report of the challenge ACK.
- **Cause.** Two places computed a RST's time from the row's deadline, which a RST does not extend and a reload makes ambiguous. And pins beyond 32 s of RSTs were dropped without evidence.
- **Fix.** A row stores its RST's time, in the auxiliary word that only unconfirmed RSTs used, and both places read `Connection::get_reset_time`. Only evidence ends a pin. A scan that gets a new request now continues and wraps, since a restart could starve the last slots.
- **Test.** `StaleRowTest.AResetNearTheIdleTimeoutIsPinned`, `AResetBeforeAReloadOfTheTimeoutsIsPinned`, `AReloadOfTheTimeoutsDoesNotHideALateReport`, `RepeatedFailuresEndNoEarlierPin`, `ANodeThatKeepsPausingLeavesNoOldPins` and `ReturnedNodeTest.ItsReportsEndThePin` failed without it.
  `ItsReportsDoNotEndThePinOfAnotherNodesCrash` guards the other side.
- **Cost.** Four bytes in a RST's record, and a third scan after a pause. 0.5.0 ignores the word, so it needs no level.

## What bounded the pins after this fix

The old limit kept a flapping node from filling the table. But a node that was only paused or cut off reports its segments when it returns, so its pins have no purpose after that.
Each node keeps one *reported* interval: from the start of the youngest process until the last time up to which both peers have reported. A primary unpins the RSTs in it. A crash restarts the interval, so no pin of a crash is ever in it.

| Option for crashes | Verdict |
| --- | --- |
| Keep a limit | It ends a live connection, which is worse than a refusal |
| Delay the return of a node that keeps crashing | Not built. It leaves the group unprotected for longer |
| A young node passes no TCP segment before a barrier | Not built. It would bound the pinned share, but slow every takeover by a node that has just returned |
| **No limit** | Chosen, and [replaced](crash-loop-fills-the-table.md) |

So repeated crashes cost room. By calculation, if 15% of the connections end with a RST, each crash keeps the rows of 0.3 s of new connections for `tcp_established`. A table with room for 100 s of new connections more is full after about 330 crashes within two hours,
and one with 10 s, as at the reference load, after 33. The pauses that no healthy 2 s follow before a crash count as well.

## K10 and K11 stay open

Both keep a dead connection, which is the side that the rule prefers. Neither was changed.

- K10 needs the RST's sequence number in the row, beside its time. The auxiliary word has room for one of the two. With 20 bits of ticks and 12 of the number, one real challenge ACK in 4,096 would be ignored, which trades a late expiry for an ended connection.
- K11 needs a second pair of watermarks, to tell a late retransmission from another connection's segment. The row has no room, and a wider one needs a new format version.
