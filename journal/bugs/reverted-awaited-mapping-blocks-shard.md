# A restored file blocks a shard that awaits a static mapping's address (open)

- **Found by** an independent tester (a model), area: the fixes of the fleet. Script: `reverted_awaited_mapping_blocks_shard`.
- **Symptom.** An `apply` moves host A's static mapping to an address that still drains in another shard, and gives A's old port to host B. A's forward is then down, so the operator applies the previous file.
  The shard refuses it and every later one, and a packet that a new rule denies leaves.
- **Cause.** A opened a dynamic mapping during the wait. [The earlier fix](reassigned-static-port-blocks-shard.md) displaces it only for the same file or a new address, and the restored mapping has neither.
- **Fix.** None was tried. The primary does not know that its policy is incomplete, so that needs a new field in the agent's request or in the policy.
  Displacing at every reload of a fleet is one line, but would end connections wherever a reload is refused today.
- **Test.** `tests/known_bugs/reverted_awaited_mapping_blocks_shard`, an expected failure. `--control` passes.
