# The route hook never ran with 8,192 prefixes

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** `Argument list too long` in the agent's log, and no route.
- **Cause.** Linux limits one argument to 128 KiB.
- **Fix.** With a hook, `check` and `apply` refuse such a shard, draining prefixes included. Several calls were not chosen, since a hook takes each list for the whole.
- **Test.** `FleetFile.RejectsPrefixesThatExceedAnArgumentOfTheHook`. The tester's script cannot start its fleet now, since the file is refused.
- **Cost.** None.
