# `reload` missed four keys in other hosts' files

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** It exited with 0 although a peer's file had another `filtering`, `max_connections`, `port_block_size` or `inside_prefixes`.
- **Cause.** The digest covered only the reloadable keys.
- **Fix.** It covers all of `[nat]`.
- **Test.** `OperationsReloadCheck.ReloadFailsUntilTheFileOfEveryHostIsInForce`.
- **Cost.** None.
