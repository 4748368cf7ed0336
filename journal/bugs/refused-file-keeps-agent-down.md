# A refused edit of the fleet's file kept an agent down

- **Found by** a model, area: operator (`refused_file_keeps_agent_down`).
- **Symptom.** After a reboot, the agent exited with 2 for a misspelt key of a firewall rule, which `apply` had refused.
- **Cause.** It validated the whole local file, although it needs only `[fleet]` once it has a copy.
- **Fix.** An agent or a gateway with a copy warns, and takes the rest from that. A spare then does not write its copy to an empty etcd, since its file cannot show that it still belongs to that fleet.
- **Test.** `FleetCopy.StandsInForALocalFileThatIsInvalidOutsideItsFleetTable`.
- **Cost.** None. An error in the TOML syntax still stops the agent, since `[fleet]` cannot be read then. The other commands still validate the whole file.
