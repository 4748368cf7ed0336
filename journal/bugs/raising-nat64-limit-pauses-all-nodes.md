# Raising a NAT64 limit paused every node

- **Found by** a model, area: limits (`raising_nat64_limit_pauses_all_nodes`).
- **Symptom.** With 4.8M IPv6 hosts, a reload of `max_hosts` stalled each node for 0.8 to 0.9 s, caused elections and lost packets.
- **Cause.** The installation of the policy rebuilt the index of all hosts, with the workers paused, and on the primary's link thread.
- **Fix.** The larger index is built before the pause, in bounded steps, and every binding change updates the part that is already copied. The pause only exchanges the two. [The options and times](../link-thread-and-pauses.md).
- **Tests.** `OperatorTaskTest.LargerHostIndexesAreCompleteBeforeTheWorkersPause`, `IndexedSlotSetTest.*`.
- **Cost.** One comparison for each binding change. A replica builds the index on its replay thread, which takes 25 to 35 ms for each million hosts. From about 15M hosts, that outlasts its read lease, and the primary forwards alone meanwhile.
- **Still open.** `OperatorTaskTest.ExpectedFailureAReplicaBuildsALargerHostIndexInOneReplayStep` shows that delay. A replica learns of the new limit only from the policy batch, which its barriers wait for. A fix must announce the limit ahead, as the rules are, or use both indexes while it copies. Neither was tried.
