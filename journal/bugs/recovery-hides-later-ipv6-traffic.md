# A recovery hid an IPv6 subscriber's later traffic

- **Found by** an independent tester (a model), area: core.
- **Symptom.** After a power loss with full disks, 0 of 500 packets that a subscriber sent after the recovery were counted.
- **Cause.** Its binding's counter bases were on the disk, but not the counts of the slot's earlier subscriber that they include.
- **Fix.** A load raises each bound slot's totals to its bases.
- **Test.** `BindingsTest.ALogWithoutCountsHidesNoLaterTrafficOfAReusedSlot`.
- **Cost.** A load reads each bound prefix once more.
