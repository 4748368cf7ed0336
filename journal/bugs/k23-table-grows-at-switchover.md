# K23: each switchover lets a full table grow

**Found in** the project's notes.

**Symptom.** A full table of 200,000 entries grew by 20 at each switchover, up to 206,300.

**Cause.** Each writer caches free slots, and the limit was checked only when a cache was refilled. Replay refills against a higher limit, so a promoted
replica had cached slots beyond `max_connections`, and reused each freed slot whatever the table's size.

**Fix.** An allocation returns its cache and checks again whenever the used and the cached slots together exceed the limit. A table that is already
too large shrinks to its limit as entries expire.

Replay still relies on spare slots, since it may run a batch's creations before its removals. They no longer erode. To exhaust them, one batch would have to
replace over 40% of the table and 92,000 entries.

**Test.** `SlotAllocatorTest.SlotsThatReplayCachedDoNotExceedTheLimit`.

**Cost.** A new connection reads one more shared word, which changes once in up to 256 allocations.
