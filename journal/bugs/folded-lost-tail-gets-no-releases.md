# A lost tail that retention had folded got no releases

- **Found by** a model, area: operator. Script: `folded_lost_tail_gets_no_releases`, now a regression test in C++.
- **Symptom.** A node was stopped for longer than the trail's retention, and then survived alone. Once its peers had returned, a collector had two holders of a port,
  and lookups of the blocks from before the stop were uncertain for good.
- **Cause.** The peers' baseline ended after the fork, and so hid the survivor's files up to the fork. The new branch had no ancestor, and no batch in common with the abandoned one.
- **Fix.** Two parts. A node that has the hidden files writes a *fork baseline*: a baseline of the new branch that ends at the fork. And without a common batch, the implied releases are
  the difference of the two sets of open holdings. If no node has the fork's files, as after a recovery from an old backup, every holding of the abandoned branch is released, and the recovery's repeats begin the others again.
- **Rejected.** Keeping the files before a fork visible beside the baseline: a coverage is a set of disjoint spans, and 0.5.0 reads it in each backfill request.
  Giving the fork baseline the time of the fork: the peers' baseline would replace it, and 0.5.0 would be certain of the fork's holders for the time of the abandoned branch.
- **Format.** None. It is an ordinary baseline with the lossy flag.
- **Test.** `FoldedFork`, which replaces the expected failure. The first version passed it and failed the script: it took a fork inside the same branch's baseline for present. The test now has both cases.
- **Cost.** One pass over the survivor's trail, a file at a time.
