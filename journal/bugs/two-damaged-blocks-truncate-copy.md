# With an unlogged class, a copy of connection records ends at the first damaged block

- **Found by** an independent tester (a model), area: the newest fixes (`two_damaged_blocks_truncate_copy`).
- **Symptom.** Two nodes each have one flipped bit, in different blocks of a file. A new third node gets 150 or 250 of 400 records. Without an unlogged class it gets all.
- **Cause.** A segment must begin with the block that lists the unlogged ranges, so the one after a damaged block is cut at that block again.
- **Suggested fix** (untested). Store the whole segment, and count only its intact blocks as present.
- **Open,** with no test.
