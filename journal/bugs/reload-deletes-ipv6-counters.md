# A reload deleted an IPv6 subscriber's counters

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** Seconds after a reload removed its inside prefix or changed `subscriber_prefix_length`, an idle subscriber was gone from `ftnat counters`, in a nearly empty table.
- **Cause.** `BindingSweeper` freed such a prefix at any fill.
- **Fix.** It releases only the prefix's blocks, and frees the slot above 7/8 of the table. Such prefixes then go before other idle ones, so that a change of the length does not evict the new subscribers.
- **Test.** `OutdatedPrefixes.KeepTheirRowsButNoBlock` and `GiveWayBeforeOtherIdleOnes`. A test of `Nat64` had expected the row to go once NAT64 is off.
- **Cost.** None.
