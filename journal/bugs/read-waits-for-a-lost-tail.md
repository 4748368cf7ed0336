# A read waited for a lost tail's fetch instead of being forwarded

- **Found by** `OperationsForwarding.NoCommandFails/Cold`, once, under ThreadSanitizer.
- **Symptom.** Switchovers every 20 ms restarted one node's fetch without end, and `subscriber` failed with "no replica has confirmed the state that this node would show".
- **Cause** (from reading). `read_committed_state` gave up for lack of a lease only on a node without a lost tail. One with such a tail waited until its deadline.
- **Fix.** The lease is checked first, so the request goes to the primary.
- **Test.** None is deterministic. **The failure is open:** with that change the test failed again in both standby modes, so this was not its cause, or not the only one. It had passed at f3f74664.
