# A PEER did not refresh a TCP connection before its handshake

- **Found by** a model, area: specs. Script: `open-specs/pcp_peer_renewal_does_not_refresh`.
- **Symptom.** Renewals got `SUCCESS` with 270, 134, 67 and finally 0 s.
- **Cause.** Only an established connection was refreshed.
- **Fix.** So is one that the subscriber is opening.
- **Test.** `Pcp.PeerRefreshesATcpConnectionBeforeItsHandshake`.
- **Cost.** None.
