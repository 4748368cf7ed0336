# An ended connection opened again with its old filtering

- **Found by** a model, area: record. Script: `open-record/ended_connection_keeps_old_filtering`.
- **Symptom.** After a reload to `address_dependent` and `connections --end`, a busy UDP flow was a full cone again. It also kept its old class's timeouts, and so did a reused TCP 5-tuple.
- **Cause.** Only an unused row took the class and the filtering.
- **Fix.** Each opening sets the class, and from format level 1 the filtering, which moves the row's permission. That includes a row whose first packet has waited for the disks, and an established row whose subscriber answers a new inbound SYN; both were found while reading for this fix. At level 0, a row with another filtering than its class's gets no further connection, because 0.5.0 rejects a record that changes that field.
- **Test.** `Admission.AnEndedRowOpensAgainAtOnceWithThePresentFiltering`, `AnInboundPacketOpensAnExpiredRowWithThePresentFiltering`, `ATupleThatIsReusedWithoutACloseTakesThePresentFiltering`, `WaitingRow.ANewFilteringApplies`, and `AdmissionProperty`, whose model has no exception at level 1. For level 0, `Admission.AnEndedConnectionDoesNotOpenAgainWithItsOldFiltering` and `AReusedTupleDoesNotKeepItsOldFiltering`.
- **Not a bug.** A tester saw `connections --end` end a connection whose SYN still waited for the disks, and that SYN open it again. No packet of the first had left, and the second passes the whole admission, so it equals a retransmission (`WaitingRow.ItsPacketIsANewOpeningAfterATermination`).
- **Cost.** None at level 1. At level 0, such a flow is dropped as `mapping_removed` until its row is removed, for up to 2.5 s, and **two cases keep the old filtering**, since P2 forbids refusing a live flow: a new SYN on a TCP row that was never closed, and an inbound packet on an expired row of a mapping in use (`Admission.ExpectedFailureAtLevelZeroAnExpiredRowKeepsItsFiltering`). See [one admission](../one-admission.md).
