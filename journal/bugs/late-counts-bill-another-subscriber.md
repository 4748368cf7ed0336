# Late counts billed another IPv6 subscriber

- **Found by** a model, area: limits. Script: `open-limits/late_counts_bill_another_subscriber`.
- **Symptom.** A node returned from a pause that outlasted its subscribers' connections and blocks. New prefixes had their slots by then, and were billed for the node's unsent counts: up to 16,372 bytes for one packet of 52.
- **Cause.** A count names only a subscriber index, and a holder repeats counts of any age.
- **Fix.** A tagged part before each message of counts names a batch that was released when its packets left. The primary discards a count if its prefix's row is newer.
  Counts that are under 200 ms old skip that look-up, since a slot is freed at least 500 ms after its last packet.
  A binding reads its slot's counters, which lag behind the log, so an accepted late count also keeps the slot for 2 s.
- **Test.** `LateRequest.ACountDoesNotReachTheNextSubscriberOfItsSlot`, `ARepeatedCountDoesNotReachTheNextSubscriberOfItsSlot`, `ACountPostponesTheReuseOfItsSlot`.
- **Cost.** Only with NAT64: 52 bytes for each message of counts, and a clock read for each burst. Rows from a snapshot have the snapshot's batch, so a primary that has loaded one
  discarded the older counts of all IPv6 subscribers, which [was a bug](snapshot-makes-primary-discard-ipv6-counts.md). 0.5.0 skips the part and sends none, so the fix needs both the holder and the primary upgraded, and no format level.
- **Elsewhere.** Rule hits are logged by the primary under the policy that they index. IPv4 indexes are never reused. Answers and fragment reports expire before a slot can be freed.
  A hint names an IPv6 host by its slot, and [now expires too](late-request-starts-idle-time-late.md).
