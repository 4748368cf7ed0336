# A crash loop fills the quota of a subscriber that resets its own connections

- **Found by** an independent tester (a model), area: the newest fixes (`crash_loop_fills_quota_with_own_resets`). 0.5.0 does not have it.
- **Symptom.** With default settings, a subscriber ends 22 connections a second by its own RST, and one replica is killed every 2 s. From 186 s on, all of that subscriber's new connections are refused for about 90 s.
- **Cause.** [The limit of pins](crash-loop-fills-the-table.md) counts a pin after 1.125 times `tcp_transitory`. The subscriber's RST would have freed the row after `tcp_closed`, so such pins take twice the room before any is counted.
- **Fix.** The demotion erased whose RST it was. The row now keeps that, and `get_reclaim_tick` takes `tcp_closed` for the subscriber's, until the subscriber sends another segment.
  So the sweeper follows too: at format level 0 the same loop filled the quota with demoted rows that had no pin.
- **Test.** `CrashLoopTest.ThePinsOfTheSubscribersResetsCountAfterTheClosedTimeout`, `AtLevelZeroTheSubscribersResetsAreReclaimedAfterTheClosedTimeout` and
  `StrayReset.OnlyTheSubscribersDemotedResetIsReclaimedAfterTheClosedTimeout` failed without it. `ThePinsOfInboundResetsStayForTheTransitoryTimeout` guards the other side. The script now has no refusal.
- **Cost.** The row has no free bit, so it uses `kMayMissLastAck`, which has no effect after a complete handshake, in 0.5.0 too.
  But 0.5.0 does not clear it. If a primary of 0.5.0 judged an unconfirmed RST on a 5-tuple that was reused within 2 s, a later primary reclaims that row after `tcp_closed` while room is short.
- **Rejected.** Counting every pin from the smaller timeout. It needs no bit, but would end a connection with an inbound RST before `tcp_transitory`, and does not help at level 0.
