# Open: a removed shard abandons its due events

- **Found by** an independent tester (a model), as a lead from reading.
- **Symptom.** With the collector down at the removal, it had 0 events of a subscriber 15 s after its return, and 2 if the shard stayed.
- **Cause.** Only a shard's members export its events. They are retired with it. Their trails stay in `retired/`, and `lookup` reads them.
- **Not fixed.** Refusing the removal would block it for as long as a collector is down, and dropping a collector needs a restart of the members. Delivery afterwards needs an exporter without a group. Neither was built.
- **Test.** `tests/known_bugs/fleet_removal_abandons_exports`, an expected failure.
