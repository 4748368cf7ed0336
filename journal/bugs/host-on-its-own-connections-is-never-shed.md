# A host that flooded its own connections was never shed

- **Found by** a model, area: limits. Script: `open-limits/host_on_its_own_connections_is_never_shed`.
- **Symptom.** With endpoint-independent filtering, one host opened flows to 1,000 subscribers and flooded them. The others lost 97% of their new connections.
- **Cause.** A connection's packet was charged only to its flow and its subscriber.
- **Fix.** It is also charged to the remote host that opened the connection. See [the design](../shedder-asks-the-packet-path.md).
- **Test.** `FullConeLoadShedding.AHostFloodsTheConnectionsThatItHasOpened`.
- **Cost.** A look-up for each packet of a heavy remote host.
