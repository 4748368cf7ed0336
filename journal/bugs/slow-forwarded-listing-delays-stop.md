# A slow client on a replica delays the primary's stop (open)

- **Found by** a model, area: the fixes of the commands.
- **Symptom.** Beside a forwarded `connections --end` whose output was read slowly, the stop took 9 to 22 s, as in 0.5.0.
- **Cause.** After the stop has begun, a reply to a peer ends only when its channel makes no progress for 2 s.
- **Fix.** None was tried yet. Give that channel a deadline from the stop.
- **Test.** `tests/known_bugs/slow_forwarded_listing_delays_stop`, an expected failure.
- **Cost.** Unknown.
