# A record for each connection

## Problem

The audit trail names the holder of a port. It cannot answer a complaint without a source port, or a law that asks for destinations. At 200,000 connections a second the records are a thousand times as many as the
trail's, and a crash must lose none of a connection that emitted a packet.

## Options

None of the rejected ones was built.

| Question | Option | For | Against |
| --- | --- | --- | --- |
| Source | A log record of its own | Simple to read | 24 more bytes for each connection, and a second append |
| | A bit in the opening's record, and its inside address (chosen) | 8 bytes. Output commit already puts that record on two nodes before the first packet leaves | Reopenings and revivals are updates, and need the whole key |
| The inside address | From the subscriber's index | No bytes | The dispatcher would need the numbering of each batch, which a cold replica lacks |
| Files | The audit trail's | Backfill, baselines and the reserve come with it | Snapshots would wait for them, a backfill would copy terabytes, and sealing sorts each file |
| | Append-only files whose names state their batches (chosen) | A directory listing is the coverage. A failure leaves a gap and nothing else | A node that was down keeps its gap |
| A look-up | Scan | No index | Five minutes are 1.4 GB |
| | A Bloom filter in each block (chosen) | 2.7 bytes a record, and one 8-byte read for most blocks | A popular server with one external address still reads most blocks |
| Export | A second sender and cursor for each collector | Independent | A second connection, which a collector that reads one at a time never accepts |
| | The same cursor, with other branch IDs for these batches (chosen) | Its saved state, its exchange and its settling are unchanged | |
| Records that the primary lacks | Wait until their node is the primary | No code | A collector's outage and a restart together would withhold them, perhaps for ever |
| | The primary lists its batches in the exchange of cursors, and replicas send the others (chosen) | | Both replicas send them |
| End records | Not built | | They double the volume, and an expiry is minutes after the last packet. A look-up has a lookback instead |

A clean stop may leave batches whose commit is unknown. The group's next start can commit them, and packets then pass with no further opening. So they are written too, under a branch ID that counts for no coverage.

## Wrong guesses

- A filter word had 7 bits of checksum. The test that zeroes each byte of a file in turn found a certain answer that lacked a record. The 16-bit parity detects every such change.
- A gap at the start of a lookback was first taken for the start of logging. An independent test got a certain "no connection" from a node that had been down. A block now says since when no class was logged.
- The first comparison with the bench's samples lacked 21 of 49,959 connections, all at the crash. The bench had sampled each twice, because its reply was lost and it sent the first packet again.

## Result

All on three shared cores of a busy host, one run each. The highest connection rate has not been measured with and without records.

| What | Figure |
| --- | --- |
| Instructions for a connection on the primary, without and with records | 9,149 and 9,149. The encoder has no branch on it, and replay is unchanged too. This leaves out the dispatcher |
| The writing thread | 56 to 64 ns and 26.7 bytes for each of 1.38M records, on each node |
| CPU time of the group for a connection at 30,000 a second, three runs each | 67 to 89 us without, and 70 to 79 with. Polling and the host's noise hide the difference |
| `tests/system/measure_connection_records.py` with 2M subscribers, 2.5M connections, 4,000 new ones a second and a crash | ipfixDump has a record for each of 99,805 connections. The collector got 2.8M distinct records, and 5.8M with the repeats |
| The commands in that run | `explain` and `pool` 0.05 s, `subscribers` 0.08 s, `lookup --remote` 0.08 to 0.15 s, `subscriber` 0.27 s, a sort by rate 0.51 s, and `counters` 1.5 s |
