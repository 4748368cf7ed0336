# The switch filter sent an on-link pool's frames to a node that could not get them

- **Found by** an independent tester (a model), area: clients. Scripts: `cut_off_standby_black_holes_pool` and `partial_filter_attach_black_holes_pool`. Both were regressions of [the fix of flooded frames](flooded-frames-are-emitted-twice.md), and were never released.
- **Symptom.** A standby that was cut off took all inbound traffic for up to 2 s. After `switch-filter attach` for one node's ports alone, a takeover by that node cost 8 to 10 s.
- **Cause.** The filter learned a virtual MAC's owner at the ingress of the nodes' ports. That is before the bridge drops a blocked port's frame, and in another instance's memory after a partial attach.
- **Fix.** Each port learns the owner from the announcements that leave through it. So the router's frames follow only what the switch has delivered to that router.
- **Test.** `VirtualMacOwnerTest.AnAnnouncementThatTheSwitchDropsMovesNoFrame` and `VirtualMacOwnerTest.APortWithAFilterOfItsOwnTakesTheFramesOver`.
- **Cost.** A second, short program on the egress of each named port, not measured. If the router's own port is blocked during a takeover, its frames go to the former owner until the next announcement, for up to 2 s after the repair.
