# A lagging node's count of a new IPv6 subscriber's fragment was discarded

- **Found by** the simulator (`simulate --seed 732002278 --ipv6`, at the commit that gave it extra streams), and traced by a model, area: datapath. 0.5.0 has no such filter.
- **Symptom.** The log counted 183 of 184 packets, without a crash or a fetch.
- **Cause.** A former primary that was still catching up emitted a later fragment by a peer's report. Its count named the node's released batch, 55. The subscriber was bound after that,
  so [the filter of late counts](late-counts-bill-another-subscriber.md) took the count for one of the slot's previous subscriber. It needs a node that lags by about 100 ms, or a new primary, and a subscriber that is newer than that lag.
- **Fix.** Each message of reports ends with its sender's released position. The receiver's counts name that batch until it has released a later position itself.
  The filter's rule is unchanged: the batch was released, on some node, when the packet left.
- **Rejected.** A report could wait for a read barrier, which would delay fragments and outlast the 250 ms that keep an idle route from being used. Such a count could go without a batch, but its whole message
  would then escape the filter. The report's 16 reserved bits could carry the batch, but a message that a pause has delayed would then be read as one from the future.
  An earlier guess was that a message cannot grow, since 0.5.0 reads reports of a fixed size. Its `visit_array()` ignores a remainder that is shorter than a report.
- **Test.** `LateRequest.ALaggingReplicasFragmentOfANewSubscriberIsCounted`, which failed first. The seed passes.
- **Cost.** 16 bytes for each message of reports, and with NAT64 one more load for each burst. It needs no format level, but a report from 0.5.0 has no position, so its count can still be discarded.
