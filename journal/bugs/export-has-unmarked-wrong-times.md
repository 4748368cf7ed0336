# Collectors got wrong times without a mark

- **Found by** a model, area: audit, beside K26.
- **Symptom.** While only two nodes ran and their clocks disagreed, `lookup` was uncertain, but a collector's events looked exact.
- **Cause.** The error bound of a batch's time stopped at the trail.
- **Fix.** Each event keeps the bound, from the log, the trail, the connection records and the export state. From 1 s on, syslog adds `time_error_ms`, and IPFIX `absoluteError` (element 320), in templates that are sent only when needed.
  Smaller bounds also arise on a busy host, and are far below a block's quarantine.
- **Format.** The export state has the bound in a word that 0.5.0 writes as 0 and ignores. The first version of the fix also read it from 0.4.0's files, where it is uninitialized; `Upgrade.version4` found that.
- **Test.** `ExportClock.*`, with `ipfixDump` as the decoder.

## Two cases of K26 cannot be fixed

| Case | Why |
| --- | --- |
| A holding of a lost tail gets no release | Its allocation is on no running node's disk, so nothing can name it. A wait for two disks before the export would narrow the case, but a lone survivor can always be the third. A wait for all three would stop the export while one node is down |
| A release arrives twice | A survivor cannot tell a peer that is destroyed from one that will return, so it must send the implied release. If the peer returns with the true one, omitting that would give the port two holders from the next allocation on. The duplicate names the same subscriber, and changes no holder |

Both are now in the manual's limits. [A review](../limits-of-0.5.1.md) then found the first fixable after a recovery by two nodes. [Two further cases](export-of-foreign-archive-and-hanging-read.md) are open.
