# An interrupted reload was applied again after a later one

- **Found by** a model, area: core.
- **Symptom.** The primary committed a forwarded reload and crashed before its reply. A later reload was confirmed, and 2 s after the crash the first one undid it, also with `expected_settings_digest`.
- **Cause.** A repetition could not tell whether its first attempt had taken effect. The digest does not, since a rollback restores it.
- **Fix.** The primary's greeting has the batch of its policy. A repetition carries that of the interrupted attempt, and changes the policy only if that is still in force. Otherwise it confirms a change that it finds, or fails with "may or may not have taken effect". Request IDs in the policy would avoid that failure, but need a format level.
- **Test.** `OperationsDelayedRequest.AnInterruptedReloadDoesNotUndoALaterRollback`.
- **Cost.** A command that a failure interrupts now fails if any other change of the policy comes before its repetition. Both the forwarding node and the next primary need the fix.
