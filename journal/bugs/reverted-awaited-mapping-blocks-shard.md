# A file that reverts an awaited static mapping blocks its shard (open)

- **Found by** an independent tester (a model), area: the fixes of the fleet. Script: `reverted_awaited_mapping_blocks_shard`, which is not in the repository.
- **Symptom.** While [a moved mapping awaits its address](reassigned-static-port-blocks-shard.md), the operator applies the previous file. The shard refuses it and every later one, deny rules included.
- **Cause,** from reading. The host has opened a dynamic mapping, which only the same file or a new address displaces.
- **Fix.** None was tried. The tester suggests: also displace it while the policy in force is incomplete.
- **Test.** None.
