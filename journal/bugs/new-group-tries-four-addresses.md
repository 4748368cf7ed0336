# A new group refuses a subscriber while another address has a free block

- **Found by** a model, in the [review of the limits](../limits-of-0.5.1.md).
- **Symptom.** The previous group held 63 of 64 addresses. Within `port_block_quarantine`, other subscribers are refused although the last address has a block for each. With 7 of 8 addresses held, 18 of 20 were refused.
- **Cause.** An address counts as available for its inherited blocks, and `PortTransaction` tries only `kAddressAttemptCount` addresses.
- **Suggested fix** (untested). Keep the addresses with a free block that is not inherited in a set of their own.
- **Open.** `BlockHandover.ExpectedFailureASubscriberIsRefusedWhileAnotherAddressHasAFreeBlock`.
