# K33: a busy flow keeps a removed address from draining, even after `--end`

**Found in** the project's journal. An independent tester (a model), area `packets`, showed that the manual's remedy fails.

**Symptom.** After three `connections --external ADDRESS --end`, one ping a second still left from the removed address. The fleet's system test had been
given a rule that denies all new connections, so that its address drained.

**Cause.** An ended row stays for about 2 s. The next packet revived it, or opened another connection on its mapping. A busy mapping also opens connections
between the command's scan and its termination.

**Fix.** While a mapping on a draining address has an ended row, it gets no new connection, in either direction (`address_draining`).
`--end` scans again for the connections that it missed on such addresses, and returns once their rows are removed. The next packet then gets a new mapping.

A mapping that nobody ends still serves new connections from its inside port, since it must stay endpoint-independent. A new mapping at once is not
possible: an inside endpoint has one mapping, and the ended rows must keep the old port while a stale node may use it.

The first version counted ended rows by subscriber. An independent tester (a model) showed that it refused the new connections of mappings that nobody had ended;
`PoolReload.EndingAMappingOnARemovedAddressLeavesTheSubscribersOthersOpen` covers that. It also missed a row that had just expired, which the next
packet revived. `--end` now ends those on a draining address too (`PoolReload.AnExpiredRowOnARemovedAddressCanBeEnded`).

**Tests.** `PoolReload.AnEndedMappingLeavesARemovedAddressDespiteItsTraffic` and `OperationsPoolChange.OneCommandEndsAMappingThatKeepsOpeningConnectionsOnARemovedAddress`.
`test_fleet_changes.py` drains under traffic again, with no deny rule and one command.

**Cost.** Such a flow loses its packets for 2 to 3 s, and the command takes that long. The count of a mapping's ended rows takes up to 12 bytes for each table entry, in pages that only `--end` commits.
