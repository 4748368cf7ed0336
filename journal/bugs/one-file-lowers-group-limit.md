# One node's file lowered the group's limit

- **Found by** an independent tester (a model), area: upgrade. Script: `open-upgrade/one_file_lowers_group_limit`.
- **Symptom.** After a power loss or a clean stop, the election's winner logged its own capacity as the limit: 100,000 became 1,000.
- **Cause.** The first batch of an epoch fitted the limit to the primary's table, and only replicas compared their table with the limit.
- **Fix.** Deriving a policy keeps a logged limit. A node that finds no primary sizes its table for its saved limit, and a primary with too small a table starts again, as a replica does. See [the design](../file-or-group-settings.md).
- **Test.** In `tests/migration/test_restarts.py`, `test_the_file_of_an_election_winner_does_not_lower_the_limit` and `test_three_restarts_lower_the_limit`. No test has a node win between replaying a higher limit and its own restart.
- **Cost.** A stop of the whole group with a lower value in every file applies the limit, but frees the memory only at the next stop. Machines that lack the memory for the saved limit do not start.
