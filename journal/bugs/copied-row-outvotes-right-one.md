# A row that an increment had copied outvoted the right one

- **Found by** a model, by reading `src/transfer`.
- **Symptom.** With cold standbys, the only node with the right value of a row discarded its state.
- **Cause.** Only a full snapshot counted as a copy. An increment copies each changed row, also one that was corrupted after the other standby had taken it.
- **Fix.** If a peer has applied increments, the peers outvote a row only if both had its last change before a pass without a difference began. The first peer now alternates, so that both cuts are known. Counting every increment as a copy of all rows would have ended every repair with cold standbys.
- **Test.** `IncrementRowTest`, with its mutant.
- **Cost.** With cold standbys, a wrong row that changed within about the last three passes is reported, but not repaired.
