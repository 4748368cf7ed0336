# Beside 0.5.0, a RST's time passes for a PEER nonce

- **Found by** an independent tester (a model), area: core.
- **Symptom.** A primary of the new release sees a connection's RST, a primary of 0.5.0 sees the 5-tuple's next connection, and the new release is the primary again.
  That connection's PCP PEER requests get `NOT_AUTHORIZED` for as long as it lasts (50 of 50, in 2 of 2 runs; 0 of 50 at level 0 without 0.5.0).
- **Cause.** `update_reset_state` stores the RST's time in `auxiliary` at level 0, 0.5.0 leaves it there, and `get_peer_nonce` takes any nonzero word for a nonce.
- **Fix.** A RST's time is stored as an odd word, and a nonce as an even one.
- **Test.** `StrayReset.TheStoredTimeOfAResetIsNoPeerNonce`, which failed first, and `tests/known_bugs/reset_time_passes_for_peer_nonce` beside the real 0.5.0.
- **Cost.** A RST's stored time is up to 1 ms early.
- **Rejected.** Checking nonces only from level 1, since the word outlasts `upgrade finalize`. Ignoring a word above 16 bits, since a time has no more in a group's first 65 s.
