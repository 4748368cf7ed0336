# A lagging node's count of a new IPv6 subscriber's fragment is discarded (open)

- **Found by** the simulator (`simulate --seed 732002278 --ipv6`, at the commit that gave it extra streams), and traced by a model, area: datapath. 0.5.0 has no such filter.
- **Symptom.** The log counted 183 of 184 packets, without a crash or a fetch.
- **Cause.** A former primary that was still catching up emitted a later fragment by a peer's report. Its count named the node's released batch, 55. The subscriber was bound after that,
  so [the filter of late counts](late-counts-bill-another-subscriber.md) took the count for one of the slot's previous subscriber. It needs a node that lags by about 100 ms, or a new primary, and a subscriber that is newer than that lag.
- **No fix was tried.** Three were considered. A report could carry its sender's released batch, but 0.5.0 reads reports of a fixed size. A report could wait for a read barrier, which would delay fragments and outlast the 250 ms that keep an idle route from being used.
  Such a count could go without a batch, but its whole message would then escape the filter.
- **Test.** None: the seed depends on the schedule.
