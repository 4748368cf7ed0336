# `check-config` accepted multicast and loopback pools

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** `224.0.0.0/30`, `127.0.0.0/30` and `255.255.255.255` were valid.
- **Cause.** No check.
- **Fix.** They are refused, with `0.0.0.0/8`.
- **Test.** Three cases in `tests/config/bad_input_test.cpp`.
- **Cost.** None.
