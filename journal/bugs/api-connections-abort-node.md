# Connections without a certificate aborted a node

- **Found by** a model, area: audit. Script: `open-audit/api_connections_abort_node`.
- **Symptom.** Under a limit on tasks, 50 TCP connections to the API ended the node (K20).
- **Cause.** Each connection got a thread before its handshake, and nothing caught a failure to create one.
- **Fix.** The listener's thread runs the handshakes and the refusals, so only an authenticated request has a thread. Catching the failure alone would have left strangers able to take the tasks that the node's own threads need. The API, the admin socket, forwarded commands and audit transfers now refuse a request that gets no thread.
- **Test.** `OperationsApi.AClientWithoutACertificateTakesNoThread`. The refusals without a thread have no test in CI.
- **Cost.** Handshakes run one at a time.
