# A recovery from one node's state can exhaust a half-empty address

**Found by** an independent tester (a model) of [K8's fix](k08-lone-survivor-binds-twice.md), whose regression it is. Rank 2.

**Symptom.** After one crash without replication, an address with 448 subscribers refused 3,044 of 12,000 flows within their quota, with 15% of its ports bound. It refused none before that fix, or after a clean restart.

**Cause.** `choose_free_ports` gave each active subscriber a second block in the upper half, up to 90% of the address. A block with a mapping cannot be reclaimed.

**Fix.**

- A history that began without replication has no unknown ports, since no other node can have reserved any. So a crash of such a node takes no further block. That includes a node of 0.3.0 that stopped cleanly without replication.
- Otherwise a subscriber gets its first new block only while the address is under 60% full. Later ones add nothing to the unused ports of its old blocks, and keep the limit of 90%.

The tester's script now refuses none, after a crash and after a survivor's lone start.

**Failed attempt.** One limit of 60% for every new block. Busy subscribers reached it, and with blocks of 80 ports 19,200 ports were bound again.

**Tests.** `HistoryTest.ACrashOfANodeThatAlwaysRanAloneLeavesNoUnknownPorts` and `UnknownPorts.AvoidingThemLeavesTwoFifthsOfAnAddressFree` fail without the fix.

**Cost.** If each subscriber has one block, all of them avoid the unknown ports only up to a fill of 30%. It was 40%.

## What remains

A survivor cannot both avoid those ports and accept every flow that 0.3.0 accepted. Take a subscriber with one nearly empty block, who opens a mapping. The survivor's state is the same
whether or not the other two filled that block without it. A port of that block is bound twice in the first run. Any other port needs a second block, which is the subscriber's alone
while the mapping lives, so the address refuses one block earlier in both runs. The limit only bounds that cost: two fifths of the address stay for the subscribers that need a block.
`UnknownPorts.ExpectedFailureAvoidingThemRefusesAGrowthOfHalfAnAddress` shows a greater need.
