# A stop with a full disk did not use the audit reserve

- **Found by** an independent tester (a model), area: audit trail.
- **Symptom.** With three full disks, a clean stop left 300 of 300 allocations in no trail: after a reload that added a static mapping,
  or when the reserve had been used once and less than 32 MiB had been free since.
- **Cause.** The stop first rewrote `group.json`, which needs space. Using the reserve truncated and renamed it, so its space was gone.
  It also took only one branch, so a recovery while the disks were full lost the earlier branch's records.
- **Fix.** The stop appends to the reserve and hard-links it as the journal of each branch. Sealing replaces the link, so the reserve keeps its
  space, through any number of stops. A label of the same group is not rewritten. The reserve is allocated at the start, and with less than 32 MiB free
  it takes an eighth of the free space, where it took nothing.
- **Test.** `AuditLimits.ReserveTakesSeveralStopsBranchesAndAStaticMapping`.
- **Cost.** The data directory's file system must have hard links. A copy of an unsealed reserve journal takes 16 MiB.
