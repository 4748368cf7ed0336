# The printed form of a valid file was invalid

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** `check-config --print` of 3.6 million addresses exceeded the limit of 64 MiB.
- **Cause.** The printed form has up to 22 bytes for each of 4,194,304 prefixes.
- **Fix.** The limit is 128 MiB; that of 6 million values still bounds the memory. A forwarded reload sends the text in parts.
- **Test.** `TomlLimits.AdmitThePrintedFormOfTheLargestRuleSet`.
- **Cost.** None.
