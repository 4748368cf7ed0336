# The file or the group's settings

A tester (a model) found two ways in which a start changed confirmed settings, and one in which it had to and did not.
[The manual](../docs/operate/upgrades.md#the-file-and-the-groups-settings) has the resulting rule. The options below were compared by reading the code, and only the chosen ones were built.

## A file with less than the limit

| Option | Verdict |
| --- | --- |
| The winner lowers the limit to its table, as in 0.5.0 | One unreloaded file made 100,000 become 1,000 |
| Start with the small table, and enlarge it unless all three ask for the same value | A primary would serve with too small a table, and its restart would race with the poll of the other two |
| Size the table for the saved limit before joining | Chosen. Three equal files still lower the limit, through the same poll that raises it. They no longer shrink the table in the same stop |

A node without replication is its whole group, so its table follows its file.

## Compacting the slots

Renumbering is safe only if every node gets a small table. Agreement on that needs a new message between loading nodes, and a timeout, after which they could still disagree.
Never renumbering would remove the only way to free the memory. So a node renumbers unless a peer is admitted, and nodes that prove too small start again without waiting for their fetch.

## The keys that 0.4.0 lacks

| Option | Verdict |
| --- | --- |
| Only add a reload to the procedure | GRE and ESP pass until then, and their connections outlive it |
| Each node's migration reads its own file, as for `filtering` | Nodes with different files would have different rules at one log position, and later policy batches refer to the previous rules |
| The first primary logs its whole file | A stale file would replace confirmed settings |
| The first primary logs only the new keys | Chosen. It already logs a policy, to add the limit |

The file's rules cannot be merged with the saved ones in general. Neither GRE nor ESP passed in 0.4.0, so putting the file's deny rules for them first blocks nothing that worked.
