# The burst property test was not deterministic

**Found** in a run of `scripts/test-sanitizer asan`.

**How it showed.** Seed 2 of `BurstProperty.ABurstEqualsItsPacketsOneAtATime` failed in burst 63, and then passed three times.

**Cause.** The tables' hash keys were random, and reached the result in two ways.

- After a miss, `NatState::find_connection` leaves the row of any connection whose 16-bit tag collided in its result. The test read that row without checking the slot, ended the wrong
  flow's burst, and from then on drew other packets. In the failed run, burst 63 had packets with the tag 9439. It normally ends at 8668.
- A collision in `BurstProcessor::match_datagram_flow` sends a later fragment to the cache before its first one, by design. With that table cut to one entry, the test fails.

**Fix.** The test checks the slot. A seeded `StandaloneNat` derives its hash keys from the seed. Nodes do not use that class.

**Test.** The same one, with the same seeds and checks.

**Still open.** The property does not hold for every input: 10 of the first 739 seeds fail with GCC. In the five that were examined, a generated ICMP error is missing while the drops
are equal. Presumably the rate limit, which spans bursts, refuses other errors in another order. The original failure, in which a translated frame differed after its IP header's
checksum, did not recur in those seeds, or in over 2,500 runs with a forced collision.

**Cost.** None.
