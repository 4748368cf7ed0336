# A full table failed a reload that adds a static address

- **Found by** a model, area: the fixes of the core (`s3-fix-core/full_table_fails_static_address_reload`). No release has it.
- **Symptom.** The reload ended the subscriber's connections, blocked it for 20 s, and failed, if the subscriber had a GRE or ESP connection.
- **Cause.** That row is removed only after its remote host's rest is inserted, and the insertion obeyed `max_connections`.
- **Fix.** The rest may exceed the count until the removal that follows it. Its slot stays within the limit's range, which every node's table covers.
- **Test.** `Portless.AnEndedRowBecomesARestInAFullTable`.
- **Cost.** None.
- **What remains.** After a limit is lowered so far that every slot of its range is used, the reload still fails until one is free: `Portless.ExpectedFailureAnEndedRowStaysIfALoweredLimitLeavesNoSlotForItsRest`.
  A slot beyond that range is unsafe, since a replica's table may not cover it. The row would have to become its rest in place, which needs a new kind of record.
- **Rejected.** Removing the row without a rest, which gives the remote host's packets to another subscriber.
