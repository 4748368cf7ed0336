# Two nodes emitted the frames that a switch flooded after a claim had moved

- **Found by** an independent tester (a model), area: network (`flooded_frames_are_emitted_twice`).
- **Symptom.** With an on-link pool, 38 to 140 duplicates if the switch forgot its addresses within 250 ms of a switchover.
- **Cause.** The last owner forwarded the virtual MAC's frames for 250 ms, and the next one from its claim on, before it had announced the address.
- **Fix.** The next owner starts with its announcement. The last one stops when it receives that frame, unless it has announced the address since. See [the design](../stale-frames.md#flooded-frames).
- **Second fix.** The announcement names the owner's own MAC address, and the switch filter on the router's port writes that into each frame for the virtual one. One point thus chooses one node for each frame, and no frame is lost.
- **Without the filter on that port,** [no fix is possible](../stale-frames.md#flooded-frames). A frame that is flooded between the announcement and the last owner's next empty ring can leave twice. That is a few milliseconds, or the length of a pause of that node under 750 ms. So can a flooded frame that is still in the next owner's ring at its announcement.
- **Test.** `FloodedFrameTest`, on a Linux bridge with and without the filter on that port, `VirtualMacOwnerTest.TheFilterKeepsAVirtualMacThatAnotherGroupOrAnOlderReleaseAnnounces`, `OnLinkPool.TheLastOwnerForwardsNoFloodedFrameOnceTheNextHasAnnounced`, `VirtualMac.IsForwardedFromItsAnnouncementUntilAnotherNodesLaterOne`, and for the open part `EthernetQueueTest.ExpectedFailureAFrameFloodedBeforeTheRingIsEmptyIsForwarded`.
- **Cost.** None on a node. The switch runs the filter for the router's frames too, which was not measured. The operator must attach it again, with the router's ports.
