# A fleet's drains strand connection records (open)

- **Found by** a model, area: operator.
- **Symptom.** After each machine of a shard was drained in turn, `lookup --remote` and a returning collector got 0 of 200 connections. Three `retired/` directories had all of them.
- **Cause.** Nodes never copy `connections/`, a move does not wait for due records, and nothing reads `retired*/connections`.
- **Fix.** None was tried yet. Backfill the records, or let the agent search, export and expire those directories.
- **Test.** `tests/known_bugs/drains_strand_connection_records`, an expected failure.
- **Cost.** Unknown.
