# The log says `protected` while a gateway is down

**Found by** an independent tester (a model), area `connectors`. Rank 3.

**Symptom.** With one of two gateways down, a new primary logs "primary in epoch 6, protected". Its status is right.

**Cause.** Only `AdminCommands::get_status` applies `lacks_gateway`. `supervise_node` logs the status of the member.

**Fix.** The log line applies it too.

**Test.** `log_is_protected_without_gateway` failed 2 of 2 runs without the fix, and passes with it. CI has no test.
