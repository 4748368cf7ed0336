# A fallback undid a reloaded limit and a reloaded peer address

- **Found by** an independent tester (a model), area: upgrade. Script: `open-upgrade/fallback_undoes_reloaded_limit`, `open-upgrade/fallback_restores_old_peer_address`.
- **Symptom.** Three nodes that fell back to `running.toml` restored the limit of their first start. One that fell back after a machine's replacement dialed the old address.
- **Cause.** The copy was written once, and its `max_connections` counted as a request of the operator.
- **Fix.** A copy only sizes the table, and asks for no limit. Nor does a node that starts again within its process, once its first request is settled. The copy is written again after each reload of an address.
- **Test.** In `tests/migration/test_restarts.py`, `test_a_fallback_asks_for_no_limit` and `test_a_fallback_has_the_reloaded_peer_addresses`. The start within a process has no test.
- **Cost.** None. A crash within about 100 ms of the reload still finds the old address.
