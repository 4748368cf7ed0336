# The block of a lost flow passed to another subscriber after 1.75 s

- **Found by** a model's [review of the replaced checks](../replaced-checks-0.5.1.md).
- **Symptom.** At format level 1, a spare block to which the lost tail had given a mapping could get another subscriber 1.75 s after the recovery, instead of after `port_block_quarantine`.
- **Cause.** The recovered state has that block as spare, and a spare block has no rest.
- **Fix.** Every block with a withheld port keeps its subscriber for `port_block_quarantine` after the recovery. `tests/promise` requires that again.
  Its quarantine of 0.7 s is below the 1.75 s, so only the unit test tells the two rules apart.
- **Test.** `PortQuarantine.TheBlockOfALostMappingRestsLikeAnUnusedOne`.
- **Cost.** For 120 s, no spare block gives way and no idle IPv6 subscriber leaves its table. A subscriber without a block may then find only a tenth of an address free. 0.5.0 had that for at least 338 s.
- **Rejected.** Pinning only the blocks that the tail has used: no surviving record says which.

## Why no spare block can give way

Take any spare block with a reserved port, and two runs that are equal up to the last sync. In one, the block's subscriber then opens a connection, whose packet leaves without waiting for the disks. In the other it stays silent.
After a power loss the disks are the same in both. Giving the block to another subscriber within `port_block_quarantine` breaks the block's rest in the first run, and keeping it can refuse a subscriber in the second.

So one of three promises has to go: the rest, that a spare block never causes a refusal, or that a first packet waits for no disk. Giving up the third removes the purpose of spare blocks at all times. The first is a wrong answer, and the second a refusal for two minutes after a power loss.
A spare block without a reserved port is not pinned. A lower spare limit only changes the tenth.
