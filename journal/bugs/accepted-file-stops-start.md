# A file that `check-config` accepted stopped a start

- **Found by** an independent tester (a model), area: upgrade. Script: `open-upgrade/accepted_file_stops_start`.
- **Symptom.** Multicast `inside_prefixes` passed the checks, and a restarted node exited with 2.
- **Cause.** Only the policy's constructor refused the addresses that serve as IDs of IPv6 subscribers.
- **Fix.** The file's validation refuses them.
- **Test.** In `tests/migration/test_restarts.py`, `test_check_config_refuses_inside_prefixes_with_which_no_node_starts`.
- **Cost.** None.
