# After a recovery from a backup, `lookup --fleet` names the wrong subscriber

**Found by** an independent tester (a model), operator's tools. Rank 2.

**Symptom.** An address moved from north to south, and north then recovered from an earlier backup. 20 s later, on a machine with only north's trail,
14 to 16 of 20 lookups of south's flows were certain and named a subscriber of north, in 3 of 3 runs. After a recovery from the current disks none did, in 2 runs.

**Cause**, from reading. The agent ends the connections on that address, but the recovery quarantine keeps their blocks allocated, by default for 8,370 s.
`combine_shard_results` assumes that only one shard has holdings on an address, so it drops the warning that south's trail is missing.

**Fix.** The other shards' warnings stay for a holding that began before a recovery, or within 60 s after it. Such a lookup now needs every shard's trail to be certain.
A second independent tester (a model) paused the agents for 65 s, and got wrong answers again. So the 60 s now apply only to an address that the file lists for that shard.

**Open.** Until the quarantine ends, the restored blocks' ports that nobody uses are attributed to their former subscribers, and so are all of them without `--fleet`. The script's `--unused` shows the former.

**Test.** `LookupCommand.AHolderThatARecoveryHasRestoredNeedsTheOtherShards` and `recovered_shard_answers_for_moved_address` fail without the fix.

**Fixed later** by [logged releases](../address-release.md), whose tests replace the script.
