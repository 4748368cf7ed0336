# A disk of an earlier group replaced two current ones

**Found by:** An independent tester (a model), in the areas known and leads.

**How it showed:** One node started with the `state/` of the group before a bootstrap. It was elected by itself or by `ftnat recover`, or
made the running primary exit as superseded. Every connection was lost.

**Cause:** Nothing identified a group, so epochs and incarnation numbers of different groups were compared.

**Fix:** The bootstrap puts a random group ID into the replicated policy, and each recovery adds a record (`log::History`). Migrated disks
derive the ID from the policy's hash key, so all three agree. A peer's saved incarnations count only within one history. Two nodes outvote a
foreign third. By their disks alone, that case equals two old disks beside the only current one, so the vote is void if the third's group
started after the last change of the other two. `ftnat recover` then refuses until `--from` chooses.

[A later test](history1-wall-times-as-evidence.md) replaced that condition.

**Test:** `HistoryTest.AnEarlierGroupsDiskWithAHigherEpochIsDiscarded`,
`HistoryTest.TheOperatorChoosesBetweenALaterGroupAndTwoDisksOfAnEarlierOne`. The script that first showed it restores all three disks for
each further attempt, which a running fence now exposes. It was rerun with a new fence for each attempt.

**Cost:** 224 bytes in each policy batch and snapshot. With one foreign disk and only two nodes running, the operator must choose.

**Rerun:** The script with one disk of an earlier group repeats its start from restored copies of the other two, which the fence now exposes, so it
ends in a wait. A copy that restarts the fence before each of its five starts loses 0 of 500 connections, and keeps the reload.
