# Each removal of a forward delayed all later commands

- **Found by** the project's journal ([static-mapping-removal.md](../static-mapping-removal.md)), as K22.
- **Symptom.** 39 removals of forwards with connections took 79 s, and delayed a `connections --end` by 76 s.
- **Cause.** The operator task runs one change at a time, and a removal waits 2 s for the sweeper.
- **Fix.** Terminations and confirmations, which leave the policy alone, overtake that wait. The first of consecutive removals also applies the others' edits, so they share it.
  Each of those then runs in its turn, finds its forward gone, and waits for the disks as usual.
- **Rejected.** Letting other changes of the policy overtake: their order is what keeps an abandoned command from undoing a later one.
- **Test.** `OperatorTaskTest.ATerminationOvertakesRemovalsThatWaitForTheirRows`, `OperatorTaskTest.ConsecutiveRemovalsShareOneWaitForTheirRows`.
- **Remains.** An addition or a reload still waits for an earlier removal, which the manual states.
