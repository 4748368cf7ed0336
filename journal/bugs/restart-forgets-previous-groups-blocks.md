# A restarted node forgot the previous group's blocks

- **Found by** a model, as the remainder of [K16](new-group-takes-resting-blocks.md).
- **Symptom.** The nodes of a new group restarted in its first `port_block_quarantine`. Then 73 to 88 of 200 new subscribers got blocks that the previous group had given to others.
- **Cause.** Only a start with `--bootstrap` and no state read those blocks, because reading the trail at every start costs up to 5 s.
- **Fix.** An archive's name has the time at which the next group started. Every start lists the trail's directory, and reads an archive only if that time is within `port_block_quarantine`.
  The read runs on a detached thread, so a trail that hangs delays a start by 10 s instead of blocking it.
- **Test.** `OperationsPreviousGroup.ARestartedNodeStillAvoidsItsBlocks`, which failed before the fix.
- **Cost.** One listing of a directory at each start, and up to 5 s more for a start in that period.
- **What remains.** A node with an empty disk gets the archive from its peers only after it has joined, and so does not know the blocks: `ExpectedFailureANodeWithAnEmptyDiskGivesItsBlocksAway`.
  By reading, the same holds for a node that crashes between the bootstrap and its archiving. The pool takes the blocks only before any writer runs, so a fix needs a worker pause or a new record in the log. Neither was tried.
