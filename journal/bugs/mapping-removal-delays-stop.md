# A running command delayed a node's stop

- **Found by** a model, area: audit. Script: `open-audit/mapping_removal_delays_stop`.
- **Symptom.** SIGTERM during `mapping remove` took 19.7 s (K18).
- **Cause.** The stop joined the clients' threads, whose waits ignored it.
- **Fix.** `AdminCommands::begin_stop()` makes `has_client_disconnected()` true for every request, also those of peers, and ends the waits for the operator task. The error is a `NotPrimaryError`, so a peer repeats its command on the next primary. The script now takes 0.1 s.
- **Test.** `OperationsMappings.ARunningRemovalDoesNotDelayAStop`.
- **Cost.** None.
