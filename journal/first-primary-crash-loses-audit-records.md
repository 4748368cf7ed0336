# One crash after a clean stop loses allocations from all three trails (open)

- **Found by** an independent tester (a model), area: core. Rank 1.
- **Symptom.** The node that stopped last had uncommitted allocations. At the next start it was killed after it had sent its snapshot, and before its first commit. A replica committed them, and lookups of all 20 ports were uncertain, without a holder. The gap is permanent.
- **Cause, from reading.** Only that node has those events, in `state/audit-cursor`. It fetches when it returns, and `AuditCursor::skip_to` then discards them.
- **No fix was tried,** for lack of time. A snapshot could carry the held batches, or the node could record those that the primary's history includes.
- **Test.** `tests/known_bugs/first_primary_crash_loses_audit_records`, which is expected to fail.
