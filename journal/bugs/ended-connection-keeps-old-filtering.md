# An ended connection opened again with its old filtering

- **Found by** a model, area: record. Script: `open-record/ended_connection_keeps_old_filtering`.
- **Symptom.** After a reload to `address_dependent` and `connections --end`, a busy UDP flow was a full cone again. It also kept its old class's timeouts, and so did a reused TCP 5-tuple.
- **Cause.** Only an unused row took the class and the filtering.
- **Fix.** Each opening sets the class. A row with another filtering than its class's gets no further connection, because 0.5.0 rejects a record that changes that field. Rows that give no permission, such as a forward's, are not affected.
- **Test.** `Admission.AnEndedConnectionDoesNotOpenAgainWithItsOldFiltering`, `AReusedTupleDoesNotKeepItsOldFiltering`, `ARowThatOpensAgainTakesTheTimeoutsOfThePresentClass` and `AdmissionProperty`.
- **Cost.** Such a flow is dropped as `mapping_removed` until its row is removed, for up to 2.5 s, and then usually has another port. **Two cases keep the old filtering**, since P2 forbids refusing a live flow: a new SYN on a TCP row that was never closed, and an inbound packet on an expired row of a mapping in use (`Admission.ExpectedFailureAnInboundPacketOpensAnExpiredRowWithItsOldFiltering`). `connections --end` ends both. See [one admission](../one-admission.md).
