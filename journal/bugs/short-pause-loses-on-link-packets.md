# A pause within the lease lost the inbound packets of an on-link pool

- **Found by** an independent tester (a model), area: connectors (`short_pause_loses_on_link_packets`).
- **Symptom.** 3 of 15 pauses of 330 ms lost 733 to 1,195 of 1,500 inbound datagrams, uncounted.
- **Cause.** The queue judged the waiting frames by the claims that the node had when it read them.
- **Fix.** A lost claim takes effect in a queue once its rings have been empty, or after as many frames as it has buffers.
- **Test.** `EthernetQueueTest.KeepsOnlyTheFramesThatArrivedBeforeTheLossOfTheirClaim`.
- **Cost.** Frames that the switch floods during such a pause are now always forwarded by both nodes. Before, that depended on whether the worker or the link thread resumed first.
