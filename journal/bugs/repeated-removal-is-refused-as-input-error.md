# A repeated `mapping remove` exits with 2 (open)

- **Found by** a model, area: core.
- **Symptom.** After `in force, but not durable`, the advised repetition says that no such forward exists, so a script never gets its confirmation.
- **Cause.** A missing forward is accepted only after the same command's interrupted attempt.
- **Fix.** None was tried yet. Exit code 2 also reports a mistyped port, which must remain.
- **Test.** `tests/known_bugs/repeated_removal_is_refused_as_input_error`, an expected failure.
- **Cost.** Unknown.
