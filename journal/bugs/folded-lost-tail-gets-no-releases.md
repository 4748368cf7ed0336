# A lost tail that retention has folded gets no releases

- **Found by** an independent tester (a model), area: operator's tools. **Open.**
- **Symptom.** A node is stopped for longer than the trail's retention, and then survives alone. After its peers return, the collector has two holders of a port, and lookups of its earlier blocks are uncertain.
- **Cause.** The peers' baseline lies beyond the fork, and replaces the survivor's files. The recovery's branch then has no parent.
- **Fix to try.** Write a baseline of the recovered holdings in the new branch, and derive the releases from the two sets of open holdings. Keeping the survivor's files does not suffice: `AuditCoverage` cannot hold a baseline and the spans that it overlaps.
- **Test.** `ImpliedReleases.ExpectedFailureALostTailThatRetentionHasFoldedHasNone`.
