# With `wait_for_disk` and fewer than two disks, a reload stops all traffic

**Found by** an independent tester (a model), area `core`.

**Symptom.** One replica was down and the other's disk had failed. Steady packets passed, until a reload of an unrelated rule. Then none did.

**Cause.** A worker judged nothing by a policy that was not released, and [a release needs two disks](k5-wait-for-two-disks.md).

**Fix.** A committed policy is in force, as the command already said. A steady packet still needs a released row, whose translation and verdict no policy
changes, so it depends on nothing that a power loss can take, once [MTUs and timeouts](unsynced-mtu-and-timeouts.md) are allowed for. Every other packet still waits for the release of its answer.

**Test.** `DurabilityTest.WaitForDiskPassesSteadyPacketsAfterAReloadThatIsNotDurable`. The simulator had required that a recovery keeps the policy
in force at any emission, which is this bug as a rule. With `wait_for_disk` it still requires that policy's commit, and its survival for each packet whose connection changed after it.

**Cost.** None. A reload that raises a timeout still makes each connection of that kind need a refresh, which waits for two disks.
