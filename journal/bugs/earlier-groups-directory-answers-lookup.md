# `lookup` answered from the trail of a machine's earlier group

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A machine had been node a of one group, and replaced node c of another. It kept both data directories. There, 20 of 20 lookups of used ports were certain of "no subscriber".
- **Cause.** `lookup` read the directories of all nodes on the host as copies of one trail, and stopped at the first certain answer.
- **Fix.** It takes the best answer of each group, by `group.json`. Only a certain holder settles a lookup alone. A certain "no subscriber" or listing also gets the warnings and holdings of every other group whose trail covers the time.
- **Test.** `LookupCommand.TheTrailOfAMachinesEarlierGroupDeniesNoHolder`.
- **Cost.** Such a host reads one more trail.

## The own trail was absent, or ended before the time

- **Symptom.** The other group's "no subscriber" was still certain.
- **Cause.** The end of a trail counted as the end of its group, and nothing related a trail to the configuration file.
- **Fix.** A trail that has records, but none of the queried address or of the file's pool, gives no certain answer, and its end puts none in doubt.
  Any other group's trail that ends before the time makes a "no subscriber" or a listing uncertain, except in these cases:

  | The answering group | The group whose trail ends |
  | --- | --- |
  | Has a record of the address | Has none, or ended before the answering group's bootstrap |
  | Is a shard | Had that name, and ended before the answering group's bootstrap |

- **Not chosen.** Requiring a record of the address for every "no subscriber": each unused address of a pool would be uncertain.
- **Tests.** `LookupCommand.AnotherGroupsTrailDeniesNoHolderAfterTheOwnTrailsEnd` and three tests of `LookupWithoutFleet` fail without the fix.
- **Cost.** A lookup of an address without records, or of a subscriber, reads one more file. After a reload has replaced the whole pool, those are uncertain until a new address has a record.
- **Remains.** The file does not identify its group. So if a host has only another group's trail, that passes for the file's if it has an address of the file's pool, or no record at all.
