# The 32nd recovery left blocks without a quarantine

- **Found by** an independent tester (a model), area: output commit.
- **Symptom.** While blocks of all earlier generations were still owned, 8 of 8 ports went to another endpoint during the quarantine.
- **Cause.** A block's ports are quarantined lazily, if its five-bit generation differs from the policy's. With all 32 in use, the recovery silently chose one of them.
- **Fix.** All stale generations mean the same. So the recovery takes the rarest one and sets `reuses_generation`, and its policy batch gives those blocks the previous generation, on the primary, in replay and
  in a load. The bit was the top of a count that never needs it, so stored policies have 0 there.
- **Test.** `QuarantineGenerationTest.EveryRecoveryQuarantinesTheBlocksOfAllEarlierOnes`, with 70 recoveries.
- **Cost.** Such a recovery walks all blocks once more, on the link thread.
