# A crash loop fills the quota of a subscriber that resets its own connections

- **Found by** an independent tester (a model), area: the newest fixes (`crash_loop_fills_quota_with_own_resets`). 0.5.0 does not have it.
- **Symptom.** With default settings, a subscriber ends 22 connections a second by its own RST, and one replica is killed every 2 s. From 186 s on, all of that subscriber's new connections are refused for about 90 s.
- **Cause.** [The limit of pins](crash-loop-fills-the-table.md) counts a pin after 1.125 times `tcp_transitory`. The subscriber's RST would have freed the row after `tcp_closed`, so such pins take twice the room before any is counted.
- **Suggested fix** (untested). Count each pin from the smaller of the two timeouts.
- **Open,** with no test.
