# A running gateway ignored a rebuilt fleet

- **Found by** an independent tester (a model), as a lead from reading. Only the test below has shown it.
- **Symptom.** After etcd and the agents' directories were emptied, it kept the old members and settings.
- **Cause.** It asked only at its first contact whether etcd has another fleet, and afterwards took a lower version for lost data.
- **Fix.** It compares the ledgers at every poll, and restarts for another fleet.
- **Test.** `FleetGatewayTest.RestartsForARebuiltFleetWithALowerFileVersion`.
- **Cost.** None.
