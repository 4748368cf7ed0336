# One remote host's complete handshakes fill the table (open)

- **Found by** an independent tester (a model), area: core (`s3-core/load/verified_flood`), beside [the flood of SYNs](one-host-closes-all-inbound-connections.md).
- **Symptom.** One host completed handshakes with about 61 subscribers' forwards, in a table with the defaults' ratio to the quota. Then 2 of 100 other subscribers could open an outbound connection, in both runs. Such rows last for `tcp_established`.
- **Cause.** `is_within_inbound_limit` bounds only unverified connections. A verified one counts against its subscriber's quota alone.
- **Fix.** None was tried. The manual listed it as a limit, but by reading it does not follow from the design: inbound connections could share one cap, or leave the last part of the table to outbound ones.
- **Test.** See [the later page](complete-handshakes-fill-the-table.md).
