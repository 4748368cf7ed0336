# Beside 0.5.0, the mark of a subscriber's RST shortens a timeout (open)

- **Found by** an independent tester (a model), area: the fixes of the core. Script: `stale_reset_mark_shortens_timeout`.
- **Symptom.** After a primary of 0.5.0, and while room is short, 100 of 100 connections with an inbound RST end after `tcp_closed` instead of `tcp_transitory`. [An earlier fix](crash-loop-fills-quota-with-own-resets.md) caused that.
- **Cause,** from reading. The mark stays when the row is revived, and 0.5.0 never clears it.
- **Fix.** None was tried. The tester suggests: store the mark where 0.5.0 overwrites it.
- **Test.** `tests/known_bugs/stale_reset_mark_shortens_timeout`, an expected failure beside the real 0.5.0. Its mark comes from a reused 5-tuple. The tester's script also got one from a demotion after a crash.
