# Tunnel: two faults of a gateway fired no alert, or only a warning

**Found by** an independent tester (a model), area `connectors`. Both are in 0.3.0 too.

**Symptom.** With the only gateway's port down, no packet passed, but `ftnat_forwarding` stayed 1, so `FtnatNotServing` was silent. When only the primary lacked one of two gateways, `ftnat status` said `degraded`, and no alert fired.

**Cause.** The metric followed only the node's health. `FtnatDegraded` took the greatest `ftnat_protected`, although only the affected node knows of a missing gateway.

**Fix.** `ftnat_forwarding` is 0 while no gateway has a working port. The alert and the dashboard take the least `ftnat_protected`.

**Tests.** `Metrics.ANodeWithoutAWorkingGatewayPortDoesNotForward` and `AlertRules.OneNodesLackOfProtectionFires`.

**Cost and limits.** A copy of `alerts.yml` must be replaced. `/health` stays 200, since the node itself works and must not be restarted.
