# What a block of connection records proves

`lookup --remote` was certain and wrong after a wrong clock and for a class that is not logged, and a wrong clock expired files. The blocks lacked the clock error, the group time
and the logged subscribers. Release 0.5.0 must still read the files after a rollback, and its header has no spare field.

## Where the facts go

| Option | Outcome |
| --- | --- |
| A second header version | 0.5.0 refuses the file, so the fix would wait for `finalize` |
| Ask the audit trail for the clock errors | It is absent with `audit = false` and with `--directory` |
| A file beside the records | The documented archiving copies only `*.records` |
| In the file's name | 0.5.0 ignores a file with any other name |
| **In the word `unlogged_start_ms`, from 2^62 on** | Chosen. 0.5.0 only tests whether it is before the search, which such a value never is. No block grows |

The unlogged subscribers follow the IPv6 hosts, which 0.5.0 reads only by a record's index. They are in the first block of a file and after a change, not in each of its up to 6,000 blocks.
A flag alone would have made every answer uncertain where only one class is logged.

## The rule

True time never decreases along the log. So a run of consecutive batches covers the time from the least upper bound of any of its times to the greatest lower bound.
A record is listed if its bounds overlap the period, and makes the answer uncertain unless they lie within it.

The find suggested ending a span at each error. That makes every lookup uncertain while two nodes are 150 ms apart. Starting a block at each change of the error was rejected too:
an error near a power of two alternates with each batch, and the queue holds 4,096 blocks. A block has the largest error of its batches instead.

A step, which only a node without replication or two wrong clocks produce, begins a file. Its size counts as an error of every time within 24 hours.
It is missed if that file is lost, or if it happens while the node is down and the node replays no batch from before it.

## Retention

Expiring in log order, as the find suggested, still deletes a whole period of wrong times when its predecessor expires, and everything after a jump ahead. Keeping a file until its
time plus its error has expired keeps one from 1970 for 57 years. The group clock covers both, and the trail already uses it.
