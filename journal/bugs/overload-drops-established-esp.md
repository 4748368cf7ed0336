# An overload dropped established ESP

- **Found by** a model, area: limits. Script: `open-limits/overload_drops_established_esp`.
- **Symptom.** Beside another host's flood, tunnels lost half of their inbound packets, and some were lost in switchovers. So were inbound fragments.
- **Cause.** The shedder did not look up GRE or ESP, and took those and every later fragment for held. So they made the whole outside a heavy source.
- **Fix.** They are looked up like any flow, and count as held only if they are. On a shared address, the remote host tells their subscribers apart. See [the design](../shedder-asks-the-packet-path.md).
- **Test.** `TunnelLoadShedding`, `LoadShedding.InboundFragmentsPassBesideAFullHoldQueue`.
- **Cost.** None.
