# Changes of forwards kept a removed prefix from draining

- **Found by** a model, area: upgrade.
- **Symptom.** With 2M inside addresses and a `mapping add` every 3 s, a removed prefix still drained after 75 s, instead of 13 to 17 s.
- **Cause.** Each policy batch restarted the `IdleReserver` at the first address and subscriber.
- **Fix.** A pass starts where an unfinished one is, and wraps around. Addresses and subscribers take turns, so neither can starve the other.
- **Test.** `BackgroundPass.ReachesTheLastSubscriberWhileEveryMillisecondHasAReload`.
- **Cost.** None.
