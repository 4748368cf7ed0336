# A full address gave lost TCP connections' ports to new ones

- **Found by** a model, area: recovery. Script: `open-recovery/k3_full_address_binds_port_twice`.
- **Symptom.** After one power loss, 93 to 150 ports of lost TCP connections were bound again once the only address had filled.
- **Cause.** A full address ended its quarantine after 338 s, since it preferred [a double binding to a refusal](k19-ports-on-slow-disks.md).
- **Fix.** From format level 1, [the quarantine is of ports](../port-quarantine.md) and never ends early. It also restricts static mappings and forwards, and the retirement of an address.
- **Test.** `PowerLossWithTcp.GivesNoLostConnectionsPortAwayOnAFullAddress`, whose scenario binds ports twice at level 0; `PortQuarantine.*`; `PortQuarantineTest.*` in the simulator.
- **Cost.** Refusals of TCP on a crowded pool, which that page measures. Level 0 keeps the bug.
