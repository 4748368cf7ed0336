# K114: a fragment that reaches another node 300 ms late is lost

**Found by** an independent tester (a model), area `packets`.

**Symptom.** 10 of 10 such datagrams were lost, although the manual gives 5 s.

**Cause.** A peer's route was deleted after 250 ms without a fragment. On several nodes a later fragment usually precedes its report, so an old route would take the next datagram with that identification.

**Fix.** Such a route is now idle. A fragment that meets it starts a new datagram, as before. If no other report has come 250 ms later, the idle route is applied, within 5 s of its first report.
Only lengthening the timeout would misdeliver the datagram of `AReportTimesOutInTransitAndInTheCache`, which has no checksum.

**Test.** `FragmentExchangeTest.SlowFragmentsPassOnAnyNodes` fails without the fix. The tester's script and its control pass.

**Cost.** Such a fragment waits 250 ms.
