# Another order of the nodes kept a cleanly stopped group down

**Found by** an independent tester (a model), area operator. Rank 3, a regression since 0.3.0.

**Symptom.** After a clean stop and a change of the order of `[[node]]`, the group needed `ftnat recover`.

**Cause.** A clean stop [has its node's index](k52-backups-outvote-current-disk.md), so a node at another index took its own file for a peer's copy.

**Fix.** The file also has a hash of each name, in bits that were unused. If a start has the same three names, it moves the file's node, witness and incarnations to their new indexes.

**Tests.** `CleanDiskTest.FollowsItsNodeToAnotherIndex` and `CleanDiskTest.IsNotThatOfThePeerWhichTookItsIndex`. The tester's script resumes with every connection.

**Cost.** Two machines that exchange their names now count as having each other's disks, which another tester (a model) showed with `exchanged_names_need_recovery`, an expected failure. The names cannot tell that from a new order with two exchanged disks. Changing a name and the order at once still needs `recover`.
