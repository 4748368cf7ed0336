# The burst property test was not deterministic

**Found** in a run of `scripts/test-sanitizer asan`.

**How it showed.** Seed 2 of `BurstProperty.ABurstEqualsItsPacketsOneAtATime` failed in burst 63, and then passed three times.

**Cause.** The tables' hash keys were random, and reached the result in two ways.

- After a miss, `NatState::find_connection` leaves the row of any connection whose 16-bit tag collided in its result. The test read that row without checking the slot, ended the wrong
  flow's burst, and from then on drew other packets. In the failed run, burst 63 had packets with the tag 9439. It normally ends at 8668.
- A collision in `BurstProcessor::match_datagram_flow` sends a later fragment to the cache before its first one, by design. With that table cut to one entry, the test fails.

**Fix.** The test checks the slot. A seeded `StandaloneNat` derives its hash keys from the seed. Nodes do not use that class.

**Test.** The same one, with the same seeds and checks.

**Then 10 of the first 739 seeds failed,** each with a missing ICMP error. The cause was the test: it allowed 50 errors in each burst, but the rate limit spans bursts, and which errors it refuses depends on
the order among flows. With the limiter disabled and nothing else changed, all 739 passed. The test now carries the token bucket from burst to burst; its checks are the same.

**That uncovered a real fault** in seeds 19 and 308. A burst had three inbound segments of one flow: one that moves the watermark, one that only this move brings into the window, and a RST.
The second waited for a read barrier, so the primary ran it after the RST, which it undid. The connection kept the established timeout. In seed 19 the same wait changed the subscriber's sequence number at a later
opening, and so its port. That is the symptom of the original failure, a frame that differs after its IP checksum.

**Fix.** A refused TCP segment joins the requests of its flow in the same burst, as a steady one did already. With that change alone both seeds passed. Seeds 0 to 3,999 pass, and seed 308 is in the suite.

**Limit.** A segment that a stale replica refuses, with no request before it in its burst, can still reach the primary after a later RST. The connection then lives longer than it needs to.
