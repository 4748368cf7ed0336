# K21: a replaced primary went on reporting its role

- **Found by** the project's journal ([flaky-tests.md](../flaky-tests.md)).
- **Symptom.** Its status and `node_info` said `primary` for good.
- **Cause.** Its peers refuse it, so it never hears of the later epoch.
- **Fix.** A primary that has no lease and reaches no peer reports `waiting`. The protocol is unchanged: it resumes if its peers return without an election.
- **Test.** `OperationsElections.APrimaryThatReachesNoPeerDoesNotClaimTheRole`. `assert_refused` in `tests/system/test_fleet.py` is as before a68422f.
- **Cost.** None.
