# `fleet upgrade finalize` does not check the gateways (open)

- **Found by** an independent tester (a model), area: the operator's tools, by reading.
- **Symptom.** A gateway of 0.5.0 goes on forwarding after the command, but no longer follows etcd.
- **Cause.** The command does not ask for the gateways' release, and 0.5.0 cannot read the placement afterwards.
- **Fix.** None was tried. A refusal would need an override for a retired gateway.
- **Test.** `tests/known_bugs/finalize_ignores_old_gateway`, expected to fail.
