# One corrupt `state/` directory kept a cleanly stopped group down

**Found by** an independent tester (a model), area core, on a damaged ext4. Rank 1. 0.3.0 has it too.

**Symptom.** That node exited with 1 at each start, and the other two waited until `ftnat recover`.

**Cause.** Any error in listing the directory ended the start, and `EUCLEAN` and `EBADMSG` did not count as disk errors.

**Fix.** A node of a group then starts with [an unreadable state](unreadable-state-counts-as-empty.md) and a failed disk. It writes again once the directory is readable and has no state.
Writing beside files that it has not loaded could give the older ones the higher sequence numbers.

**Test.** `UnreadableDirectoryTest`. With the tester's script the group resumes with 200 of 200 flows, for a cleared inode and for a zeroed block.

**Cost.** After an error that passes by itself, that disk stays failed until the node restarts, as its `disk_error` says.
