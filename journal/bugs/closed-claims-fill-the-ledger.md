# Closed claims fill a fleet's ledger (open)

- **Found by** a model, in a review by reading, area: fleet (R12).
- **Symptom.** After about 70,000 closed claims, no address can be added.
- **Cause.** The ledger's `closed_ids` only grows, and its stored size is limited.
- **Fix.** None was tried. The manual states the limit.
- **Test.** `AddressPlannerTest.ExpectedFailureClosedClaimsFillTheLedger`.
