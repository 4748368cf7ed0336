# One host's SYNs closed all subscribers' inbound connections

- **Found by** an independent tester (a model), area: core, with the script `one_host_closes_all_inbound_connections`. 0.5.0 has it too.
- **Symptom.** After unanswered SYNs to 60 subscribers' forwards, none of 100 other subscribers accepted an inbound connection, with half of the table free.
- **Cause.** Each flooded subscriber took a third of what the others had left of the room for unverified connections, so a few dozen left nothing.
- **Fix.** The last seventh of that room is only for subscribers with fewer than 8 unverified connections. Counting by remote host would not help against forged sources.
- **Test.** `InboundQuota.AFloodOfManySubscribersLeavesRoomForTheOthers`.
- **Cost.** Subscribers with many inbound UDP flows together get three sevenths of the free entries instead of half. A flood that reaches one subscriber for each 112 free entries, by calculation, still takes all of the room.
