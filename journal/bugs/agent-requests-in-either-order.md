# An agent's delayed request restored an old peer address

- **Found by** an independent tester (a model), as a lead from reading. Only the test below has shown it.
- **Symptom.** A node could keep a replaced member's address, and so refuse its replacement, while its agent reported the new placement.
- **Cause.** A `reload_peers` or `reload` that had timed out still waited for the node's reload lock, and could get it after the agent's next request.
- **Fix.** An agent numbers its requests, and the node sets no peer address from a request with a lower number than one that has set them.
- **Test.** `test_a_delayed_request_of_an_agent_does_not_undo_its_later_peer_addresses` in `tests/system/test_fleet_reports.py`.
- **Cost.** None.
