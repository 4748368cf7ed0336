# A stalled zebra sometimes cost 2 s

- **Found by** an independent tester (a model), area: network. Script: `open-network/stalled_zebra_outlasts_bfd`.
- **Symptom.** In 4 of about 40 pauses of zebra on one CPU, a router kept the node's routes until BGP's hold time, while the other side had fenced it.
- **Cause.** The node blocked BGP, and so its own NOTIFICATION. bfdd kept sending, and the router's BIRD could miss the session's brief Down state.
- **Fix.** The node resets its BGP connections before it blocks them. The tester proposed a rule for outgoing BFD instead. That was not built: [a policy rule does not stop a socket that is bound to an interface](../kernel-table-and-fence.md#a-failed-zebra), and 0.5.0 would never remove it after a rollback.
- **Test.** `ZebraGuardTest.TheRouterLearnsOfTheBlockWithoutATimeout`.
- **Cost.** None. A kernel without `CONFIG_INET_DIAG_DESTROY` behaves as before.
