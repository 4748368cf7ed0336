# `check-config` accepted an IPv6 collector

- **Found by** an independent tester (a model), area: connectors.
- **Symptom.** With `syslog_collector = "[::1]:514"` the file was valid, and the primary could not resolve the address.
- **Cause.** Only the port was checked, and names resolve to IPv4 alone.
- **Fix.** `check-config`, `fleet check` and `fleet apply` refuse it. A node still starts and reloads, and counts the export's errors, since an upgrade must not stop a group that has such a file.
- **Test.** `FleetFile.RejectsAnIpv6Collector`.
- **Cost.** None.
