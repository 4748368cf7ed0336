# Six messages did not name their cause

- **Found by** a model, area: operator (`open-operator/FINDS.md`).

| Message | Now | Test |
| --- | --- | --- |
| `lookup --directory` with a data directory said that the trail is empty | Exit code 2, with the path of its `audit/` | `LookupCommand.AnErrorShowsInvisibleBytesAndAMistakenDirectory` |
| A carriage return or a byte-order mark in `lookup`'s input was printed raw | It is escaped | The same |
| An excluded address's drops named a removal | `removed or excluded` | None |
| `subscriber` exited with 2 for a valid IPv6 subscriber that a full table had refused | Exit code 1 | `OperationsNat64.AFullTableShowsInTheMetricsAndIsNoInputError` |
| A reload that changed a peer's address printed only `No change to [nat] or [firewall]` | It lists the address, also as `peer_changes` | `Operations.ReloadAdmitsReplacementAtNewAddress` |
| Connection records failed with `No space left on device` on a disk that was 92% full | An earlier fix removed that case: new records replace the oldest, and the log says `the disk is nearly full` | `ConnectionRecords.OtherFilesTakeTheRecordsSpaceOnlyGraduallyAndIfThatRestoresATenth` |
