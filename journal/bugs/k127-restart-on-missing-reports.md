# K127: `apply --restart` is accepted while the primary has no report

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** With the primary's machine off etcd, the status was `not_serving` while all flows passed. `apply --restart` restarted the two replicas, and the shard stopped.

**Cause.** The status knew a primary only by its own report, and `apply` refused only `degraded`.

**Fix.** The status infers the primary from a replica that follows it, and says `unknown` if the unreported members could be a quorum. `apply --restart` polls the three agents, since a report
outlives its machine. A machine can still lose etcd just after its answer, so a node restarts for `max_connections` only once all three agents have written the file, or once it has had no quorum for 2 s.

**Tests.** `FleetReportsTest.AShardWhosePrimaryHasNoReportIsDegraded`, `FleetReportsTest.AShardIsNotServingOnlyIfTheReportsExcludeAQuorum`, `FleetReportsTest.NoNodeRestartsForAFileThatOneAgentLacks`, and
`test_apply_trusts_neither_an_old_report_nor_the_version_of_another_file` in `tests/system/test_fleet_reports.py`.

**Cost.** A restart begins two round trips through etcd later.
