# `fleet apply --restart` can put an MTU in force that exceeds the gateway's (open)

- **Found by** an independent tester (a model), area: operator. Rank 3.
- **Symptom.** A refused MTU in the stored file took effect in about one of four restarts for `tunnel.encrypt_frames`. The shard stayed `degraded` until it was lowered.
- **Cause, from reading.** A node knows no limit until the gateway's first answer, and its agent repeats the refused reload right after the start.
- **No fix was tried,** for lack of time. A node could refuse a raised MTU until a gateway has answered.
- **Test.** `tests/known_bugs/restart_applies_refused_mtu`, which is expected to fail.
