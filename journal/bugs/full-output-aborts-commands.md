# Commands aborted if standard error was unwritable too

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** With `>FILE 2>&1` on a full disk they died of SIGABRT. A regression of [K105's fix](k105-output-errors.md).
- **Cause.** `fmt::print` threw in the error handler.
- **Fix.** The handler ignores a failed write.
- **Test.** `LookupCommand.AnUnwritableStandardErrorChangesNoExitCode`.
- **Cost.** None.
