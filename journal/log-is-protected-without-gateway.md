# The log says `protected` while a gateway is down (open)

**Found by** an independent tester (a model), area `connectors`. Rank 3.

**Symptom.** With one of two gateways down, a new primary logs "primary in epoch 6, protected". Its status is right.

**Cause.** Only `AdminCommands::get_status` applies `lacks_gateway`. `supervise_node` logs the status of the member.

**Fix.** None was tried.

**Test.** `log_is_protected_without_gateway` is expected to fail. It failed 2 of 2 runs, and its control passed 2 of 2.
