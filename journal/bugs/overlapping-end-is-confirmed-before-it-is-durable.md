# The second of two `connections --end` was confirmed before it was durable

- **Found by** a model, area: core (`overlapping_end_is_confirmed_before_it_is_durable`).
- **Symptom.** Two commands listed one connection, and then the disks' syncs hung. The second exited with 0, and after a power loss the connection passed packets again.
- **Cause.** A key whose row was already ended logged nothing, so its command waited for no batch. The command's other wait was for the batch that was committed before both terminations.
- **Fix.** Each key yields a batch from which on its connection is not live: its own record's, else the later of the row's and the subscriber's, else that of the last binding or of the policy.
- **Test.** `OperatorTaskTest.ATerminationWaitsUntilAnEarlierOneOfItsConnectionIsDurable`, with the row present and removed.
- **Cost.** One more look-up for a key that logs nothing.
