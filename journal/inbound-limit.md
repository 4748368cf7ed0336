# Unanswered inbound packets filled the table

**Problem.** With endpoint-independent filtering, each remote endpoint that sends to a mapping takes an entry. 25,000 packets a second to 100 subscribers filled the default table in 40 s,
and 100 of 100 other subscribers got `table_full`. Each subscriber's quota held: 100 times 16,384 is above the table's size.

| Option | Verdict |
| --- | --- |
| No row until the subscriber answers | The firewall's verdict on the first packet would not be stored, and every such packet would reach the primary |
| A short timeout for unanswered rows | Only divides the rate that fills the table, and changes a promised timeout |
| Refuse inbound rows above 75% occupancy | A flood takes those 75%, and a busy table then has no working port forward |
| A fixed share of the table for unverified rows | A table with less free room than the share still fills, and one flood closes everybody's port forwards |
| Admit while the group's unverified rows plus the subscriber's are fewer than the free entries | Chosen. It needs no setting and holds at any occupancy. Counting the subscriber's rows twice stops a flooded subscriber before the others |

**Which rows count.** Those with `kUnverified`, so also UDP flows that the subscriber has answered. Counting only unanswered ones would leave the hole open for any service that answers forged sources.
The price is that legitimate inbound UDP flows can use only half of the free entries.

**Result.** The same capture admits 497,413 inbound rows, refuses 552,587 packets as `inbound_limit`, and all 100 other subscribers connect.

**Cost.** One shared counter, written when a row becomes or ceases to be unverified. Outbound connections do not touch it. Replay does not check the limit, as it does not check the table's.

**Tests.** `InboundQuota.FloodLeavesHalfOfTheFreeEntriesAndAdmitsToOtherSubscribers` and `CompletedHandshakesCanUseTheWholeTable`.
