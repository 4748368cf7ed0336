# A power loss gave a live GRE host to another subscriber

- **Found by** a model, area: record. Script: `open-record/power_loss_gives_live_gre_host_to_another_subscriber`.
- **Symptom.** `connections --end` ended a GRE connection, its next packet opened it again, and the power failed before that was synced. 2.7 s later another subscriber had the remote host, and got the first one's inbound packets.
- **Cause.** The recovered row was still terminated, and the sweeper exempted terminated rows from the recovery's hold.
- **Fix.** `is_remote_host_quarantined` holds every such row that was ended before the recovery, unless its address is draining, where no row opens again. A row that is ended after the recovery still goes at once.
- **Test.** `Portless.ARecoveryKeepsTheRemoteHostOfAnEndedConnectionToo`.
- **Cost.** A connection that was ended in the 3 s before a power loss keeps its remote host for 338 s.
