# The removal of a side's `gateway` counted as no change

- **Found by** an independent tester (a model), area: operator. 0.3.0 has it too.
- **Symptom.** `fleet apply` accepted it for a running shard, and `reload` did not list it among the keys that need a restart.
- **Cause.** The comparison visited only the keys of the new configuration, and an unset key is left out.
- **Fix.** It visits the keys of both.
- **Test.** `Config.ARemovedKeyIsAChange`.
- **Cost.** None.
