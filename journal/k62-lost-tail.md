# The lost tail is up to two syncs

- **Found by** an independent tester (a model), area: output commit.
- **Symptom.** With syncs of 100 ms, 36 power losses lost 108 to 212 ms. The manual said 5 ms plus one sync.
- **Cause.** An error in the manual. A batch that commits just after a sync has begun waits for that sync, and then for its own.
- **Fix.** The manual says two. Overlapping syncs would not help on a device that runs its flushes one after the other.
- **Test.** None, since no code changed.
