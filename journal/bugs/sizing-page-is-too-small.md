# The sizing page's table and pool were too small

- **Found by** an independent tester (a model), area: operator (D1 and D2).
- **Symptom.** With the default timeouts, the example's load overflowed its 26M entries, and 2,200 addresses refused a quarter of the new connections.
- **Cause.** The example had the shorter timeouts of `workloads/kenmare.toml`, and did not say so.
- **Fix.** The page gives 62M entries and 4,000 addresses. Memory and disk follow from its rules.
- **Test.** None in CI. `kenmare.toml --scale 0.01 --workers 2` with the default timeouts had 461,000 entries. One run each with 2,200, 3,000, 4,000 and 6,000 addresses before scaling dropped 8,752, 0, 0 and 0 packets as `address_exhausted`.
