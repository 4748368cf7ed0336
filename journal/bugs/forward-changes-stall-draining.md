# Changes of forwards kept a removed prefix from draining

- **Found by** a model, area: upgrade. Script: `open-upgrade/forward_changes_stall_draining`.
- **Symptom.** With 2M inside addresses and a `mapping add` every 3 s, a removed prefix still drained after 75 s, instead of 13 to 17 s.
- **Cause.** Each policy batch restarted the `IdleReserver` at the first address and subscriber.
- **Fix.** A pass starts where an unfinished one is, and wraps around. After such an interruption, addresses and subscribers take turns, so neither can starve the other. At first they always did. That changed which spare blocks the first visit of an address samples, and `Upgrade.version3` found three more unpinned ones released than its fixture has.
- **Test.** `BackgroundPass.ReachesTheLastSubscriberWhileEveryMillisecondHasAReload`.
- **Cost.** None.
