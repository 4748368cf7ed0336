# With "all", a heavy flow was never shed

- **Found by** a model, area: limits. Script: `open-limits/output_commit_all_sheds_no_heavy_flow`.
- **Symptom.** With nodes 14 ms apart, one UDP flow took all buffers that may wait for counts. The others lost 44% of their packets in the port, uncounted.
- **Cause.** The shedder saw only the hold queue.
- **Fix.** It also samples the frames that wait for their counts, and drops heavy sources once that congestion lasts. See [the design](../shedder-asks-the-packet-path.md).
- **Test.** `CountedLoadShedding`.
- **Cost.** A heavy flow is limited to about 5/8 of those buffers for each round trip, once it has filled a quarter of the port.
