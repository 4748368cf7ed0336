# The simulator missed a synced batch between two samples

- **Found by** the simulator (`simulate --seed 732004789` at 3b573d58), and traced by a model, area: simulator.
- **Symptom.** "P3: the ports of batch 392 may be used, but two disks do not have it", while two disks failed a fifth of their writes.
- **Cause.** The checker read each store's synced batch every 2 ms. One store reported that batch, and then 0 after a disk error, between two readings. That the error was a failed rename is from reading.
- **Fix.** The checker uses each store's last report other than 0, which it reads after every switch of a thread. The recovery must keep those batches too.
- **Test.** The seed has the same trace up to that point, and then passes, with its recovery.
- **Cost.** None.
