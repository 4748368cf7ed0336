# A removed inside address's memory is never freed (open)

- **Found by** a model, in the manual's page on the NAT rules (K23).
- **Symptom.** A group can have only 2^26 different inside addresses in its lifetime, and its memory grows with each.
- **Cause.** A removed address keeps its index, rows and counters, in case it is added again.
- **Fix.** None was tried. Numbering the subscribers again needs a new format version.
- **Test.** `RetiredSubscribers.ExpectedFailureTheirSlotsAreNeverReused`.
