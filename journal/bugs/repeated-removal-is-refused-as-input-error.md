# The repetition of a failed `mapping remove` exited with 2

- **Found by** a model, area: core. Script: `repeated_removal_is_refused_as_input_error`.
- **Symptom.** After `in force, but not durable`, the advised repetition said `no port forward has ...`, so a script never got its confirmation.
- **Cause.** The repetition did wait for the disks, but a missing forward was always an input error.
- **Fix.** The node that took the command, and the primary, remember up to 4,096 removals that failed. The next removal of that port succeeds, and says that no forward has it.
- **Rejected.** Exit code 0 for every missing forward: a mistyped port would pass for a closed one.
- **Test.** `OperationsMappings.TheRepetitionOfAFailedRemovalSucceedsOnce`, and the script.
- **Remains.** A repetition on another node after an election, or after both have restarted, still exits with 2. The removal is durable then too. `tests/known_bugs/repeated_removal_fails_after_switchover` shows that (one run; its control passed).
