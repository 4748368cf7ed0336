# The highest connection rate fell

- **Found by** a model, in [the runs of 0.5.1](../figures-0.5.1.md).
- **Symptom.** `connection-rate.toml --find-max-rate`, strict, held 1.04M, 1.09M and 0.81M a second at d399754f. 0.5.0 with the same bench (d945ff3d) held 1.11M, 1.09M and 1.04M.
- **Cause.** A connection cost the primary's workers about 3% more. A mass expiry, in both versions, turned a small lack of capacity into refusals.
- **Fix.** Three stalls are removed, and a backlog pauses expiry within a budget (`src/datapath/expiry_pause.h`).
- **Test.** `WorkerTest.ABacklogPausesALateSweeperWithinABudget`. Without the pause, the sweeper runs after 50 ms instead of 400. The removed stalls have no test.
- **Cost.** During a backlog, ports and table entries are freed up to 400 ms later, and the sweeper then catches up at 500,000 entries a second. A steady packet's instructions are unchanged.

All times are from a quiet 32-vCPU AMD EPYC VM, with the two versions alternated.

## What the fixes of 0.5.1 had added

By callgrind, a connection had 9,395 instructions instead of 9,190.

| Cause | Instructions | Time |
| --- | --- | --- |
| The bitmap of TCP ports, which a recovery needs: one more cache line at an opening and at an expiry | About 100, with the blocks' new flags | Probably 1%: its two prefetch loops had about 10% more samples, but unchanged ones had up to that too |
| The common admission. After its branches, GCC also optimized the rest of `add_opening` for size | 42 | Under 1% |
| The time of a RST, and the prefetcher's other additions | About 60 | Not measured |

Outside the workers, `row-check` takes 0.25 cores instead of 0.16, and replay about 0.3 more. Each node's periodic snapshot now has its own time, so more trials contain one. These stay, and their effect on the rate was not measured.

## What each change gains

Milliseconds of `perf` samples a second, of the four workers' 4,000, at 1.15M connections a second for 24 s. The left column is 0.5.0's.

| Change | Before | After |
| --- | --- | --- |
| The release of a RST prefetches its row and its entry of the `ResetTimeTable` | 71, 87, 76 | 53, 54, 51 |
| The primary prefetches its entry too, and finds it without a division | 76, 84, 84 | 63, 68, 63 |
| `plan_opening` is not inlined, and so optimized for speed: 66 instructions fewer | 117, 140, 127 | 118, 123, 116 |
| The prefetcher's sort counts with one comparison instead of two, which GCC had merged into a random branch | Not separable | |

A connection now has 9,349 instructions. With these four, the workers were as busy as those of 0.5.0: their idle shares were 20%, 17% and 18%, against 26%, 11% and 20%.

## Why trials fail

Five of those six runs dropped packets as `overload` although the workers had time to spare, and under 600 first packets of a run waited for a disk.
The long delays clustered about 3.5, 11.5 and 16 s into the runs, when the warm-up's entries reach their timeouts.

A backlog paused expiry only while the sweeper was under 50 ms behind. In a mass expiry, [its own rate limit](../expiry-pacing.md) keeps it further behind for seconds, so it never paused when it had the most work.
Expiry is about an eighth of the workers' time.

| Option | Result |
| --- | --- |
| A higher limit of lateness | Not built. A mass expiry exceeds any limit |
| In a backlog, only one expiry for each new connection | Not built. A full table of expired entries would admit no connection, and so never be swept |
| **A budget of 400 ms, which refills at a quarter of the time without a backlog** | Chosen. No other values were tried |

| Search, with all changes | 0.5.1 | 0.5.0 |
| --- | --- | --- |
| Connections a second that held for 20 s | 0.99M, 1.17M, 1.22M | 0.99M, 1.02M, 1.09M |
| Best trial of 2 s | 0.99M, 1.56M, 1.54M | 0.99M, 1.28M, 1.28M |

The pause was not measured without the other changes. Since those only restored 0.5.0's busy time, the gain is probably its own. A trial of 2 s gains more, because it can leave 400 ms of expiry for later.

In the first pair, both versions lost a tenth of the trial at 1M, which directly follows the overload at 2M. The search repeats only a trial that loses under 5%, so it never tried more than 1M. Why that trial still refuses was not examined.
The refusals of `carrier.toml` were not measured again.

## Wrong guesses

- **The shedder's latch, or the disk waits without a margin.** The new version had fewer waits than 0.5.0 at this load, and the shedder had few samples until an overload had begun.
- **Copying a constant row avoids the string instruction.** GCC emitted it again. The cause was its estimate of the block's frequency.

## After those runs

[Implicit reservations](../implicit-reservations.md) landed after the search, and raised a connection to 9,509 instructions and its replay from 4,598 to 4,742. An early return for sparse groups in `set_port_bound` leaves 9,451 and 4,684.
The rate was not measured again.
