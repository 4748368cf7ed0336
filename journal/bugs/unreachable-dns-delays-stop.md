# A silent DNS server delayed a stop

- **Found by** a model, area: clients. Script: `unreachable_dns_delays_stop`.
- **Symptom.** With a collector that has a host name, a stop took 9 s.
- **Cause.** The sender's thread called the resolver, and the stop joined it. The API, the metrics, the tunnel's gateway and the peers resolve their names in the same way.
- **Fix.** Each resolves a name on a detached thread, which it abandons at a stop (`src/base/name_resolution.h`). An address needs no thread.
- **Test.** `BlockedDns.*` and `NameResolution.DoesNotDelayAStop`, with a resolver that never returns. The gateway's name has no test.
