# A later release's key stopped a fleet's repairs

- **Found by** a model, area: fleet (`open-fleet/new_key_stops_repairs`).
- **Symptom.** After the next release's `apply` had stored a file with one of its keys, this release's agents replaced no lost member, and its `status` and `apply` exited with 2.
- **Cause.** `FleetStore::refresh` threw on the stored text, before anything else was read.
- **Fix.** A stored file is parsed without its unknown keys, and marked. No shard reloads or bootstraps from a marked file, since the key may narrow an allow rule. That is the state of any file that a shard refuses.
- **Options not built.** A refusal in the later `apply` needs that release to know each key's level, and this release could not enforce it.
- **Test.** `FleetAgentTest.ALaterReleasesKeyStopsNoRepairAndKeepsItsFileOutOfForce`, and the script in `tests/known_bugs`.
- **Cost.** None. A later release's new *value* of a known key still has the old effect, and so has a new key on agents of 0.5.0.
