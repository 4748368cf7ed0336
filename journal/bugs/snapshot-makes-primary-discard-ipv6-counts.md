# A primary that had loaded a snapshot discarded the counts of IPv6 subscribers

- **Found by** the simulator (`simulate --seed 17 --ipv6`, on a commit whose schedule main no longer has), and traced by a model, area: datapath. 0.5.0 does not have it.
- **Symptom.** "P1: a packet left before its count was committed", with `output_commit = "all"`. A node fetched the state at batch 1634 and took over at once. It discarded 17 or more counts
  with the count batch 1632, and answered them, so their packets left. With the default setting the counters miss those packets, although no node has crashed.
- **Cause.** The [filter of late counts](late-counts-bill-another-subscriber.md) took a prefix row that is newer than a count as proof that the slot has another subscriber. A loaded row has its snapshot's batch.
  The journal listed that as a cost for old counts, but a new primary has no sample of recent batches either, so it applied to counts of any age.
- **Wrong guess.** The packet that the checker named was a later fragment. The checker compares totals, so that was only the first packet after the surplus of counts had run out.
- **Fix.** A count is discarded only if the slot has provably changed. The state remembers the batch of its last snapshot, and a row's batch counts as proof only above it.
  For the other rows, format level 1 stores the batch of the binding in the unused bits of the row's length.
- **Options.** Telling the holder to drop the packets restores P1, but still loses the counts of the default setting. Accepting every count for a loaded row needs no format, but bills a slot's next subscriber again.
- **Test.** `LateCountAfterSnapshot` (both levels, a full load and a difference), `LateCountAfterLevel1Snapshot`. In the failing binary, a debugger showed the discards. On a commit with the failing schedule, seed 17 fails with the old condition and passes with the fix.
- **Cost.** None for a packet, and no space. A prefix that was bound at level 0 has no batch in its row. If its slot is reused while a holder is paused, and the primary then loads a snapshot,
  that holder's late counts reach the new subscriber, as in 0.5.0.
