# Deterministic pools

## Problem

Some operators may not, or do not want to, store a record for each port block. RFC 7422 replaces the records by a formula, which is only as good as the knowledge of when it applied.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What changes in the pool | A second allocator; only the choice of a block | The choice. Block rows, reservations and quarantines stay, because P3 concerns inside endpoints: after a power loss, another socket of the same subscriber could take a live port |
| What the audit trail gets | Each use of a block, with the export filtered; one record for each subscriber; one for each run of subscribers on an address | The last. It is an allocation record with a block size, so retention, baselines, backfill, the export and implied releases handle it unchanged, and `lookup` splits it when it reads. One for each subscriber would be millions of records in one batch. Recording each use would keep the cost that the feature is meant to remove |
| How the log's reader knows that a block is assigned | From the policy; from the record | The record: its last port is 0. The audit trail reads batches without a policy |
| A subscriber that a longer prefix moves away | Leaves the formula; keeps an idle block | Keeps it. Otherwise moving one customer would renumber all later ones, and so be refused. The same holds for an excluded address |
| An edit | Convert; refuse | Refuse, until all of the old assignment's addresses have retired |
| Keeping others off the assigned blocks | Set their `used` bits; start each search after them | The search. An undo restores the policy before the rows, so bits that depend on the policy would be flipped under the wrong one. The count of idle assigned blocks is recomputed with each policy for the same reason |
| The own block after its quarantine | Never returned; returned and taken again | Returned. A block that is never returned leaves the expiry schedule, and its address would not drain. It is taken again before any other, so only already reserved overflow ports precede it |
| The first subscriber in IPFIX | `sourceIPv4Address`; `sourceIPv4Prefix` | The second. A collector that does not know the template would otherwise attribute the whole range to one subscriber |
| In a fleet | Allow; refuse | Refuse. A shard gets its addresses grant by grant, and each would change the formula |
