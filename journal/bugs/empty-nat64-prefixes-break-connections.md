# An empty list of IPv6 prefixes broke every NAT64 connection

- **Found by** a model, area: upgrade. Script: `open-upgrade/empty_nat64_prefixes_break_connections`.
- **Symptom.** A reload to `inside_prefixes = []` exited with 0, and all NAT64 flows stopped, although the manual says that a removed prefix keeps its connections.
- **Cause.** An empty list is how the settings say that NAT64 is off.
- **Fix.** A reload and its dry run refuse that file while NAT64 is on, and name the two ways to proceed. A node still starts from it. Storing the table's presence would need format level 1, and would turn NAT64 on for existing files with an empty list.
- **Test.** `OperationsReloadCheck.ReloadRefusesToEmptyTheNat64PrefixesButRemovesTheTable`.
- **Cost.** Draining the last prefix needs an unused one in its place.
