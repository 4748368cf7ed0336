# `fleet apply --restart` put an MTU in force that exceeded the gateway's

- **Found by** a model, area: operator (`tests/known_bugs/restart_applies_refused_mtu`, K44).
- **Symptom.** A refused MTU in the stored file took effect in about one of four restarts for `tunnel.encrypt_frames`. The shard stayed `degraded` until it was lowered.
- **Cause.** A node took a gateway's MTU for unlimited until its first answer, and its agent repeats the refused reload right after the start.
- **Fix.** The limit is 0 until then, so no MTU is raised before each gateway has answered each reachable node once.
- **Test.** `test_a_node_raises_no_mtu_until_each_gateway_has_answered`, and the script, now a regression test.
- **Cost.** A gateway that has been down since a node's start blocks a higher MTU until it returns.

The command could also wait for a move's protection by one check, and refuse by another, which alone counted a missing gateway. Both now read the fleet's status, and
`test_a_restart_waits_for_a_running_move` no longer repeats the command.
