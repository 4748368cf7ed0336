# A crash after the adoption of retired records strands them (open)

- **Found by** an independent tester (a model), area: the fixes of the fleet. Script: `crash_after_adoption_strands_records`, which is not in the repository.
- **Symptom.** After [an upgrade by drains](fleet-upgrade-strands-connection-records.md), the machines that took the files over lose power while their peers copy. The members end with 0 of 20 files, and no further move comes.
- **Cause,** from reading. The marker `records-adopted` is written once the member votes, and not once a peer has copied.
- **Fix.** None was tried. The tester suggests: write it after both peers have the records.
- **Test.** None.
