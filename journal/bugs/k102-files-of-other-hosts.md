# `reload` ignored the other hosts' files, and the mismatch warning was wrong

- **Found by** an independent tester (a model), area: operator's tools.

| Symptom | Cause | Fix | Test, in `OperationsReloadCheck` |
| --- | --- | --- | --- |
| Exit code 0, while the files of two other hosts denied traffic that passed | The command saw only its own host's sockets | The node asks each peer whether its file has the same settings. The command still applies its host's file, and exits with 1 if another differs. It names a peer that it could not ask | `ReloadFailsUntilTheFileOfEveryHostIsInForce` |
| No warning for a file with another `max_connections`, `filtering`, `port_block_size` or `inside_prefixes` | Only the reloadable settings were compared | The monitor runs the reload's own check of the keys | `AKeyThatNeedsAStopIsRefusedAndReported` |
| A false warning on cold standbys after a reload | Their rows get the policy only with the next increment | No comparison while the log has a later policy | `AColdStandbyReportsNoMismatchAfterAReload` |

**Cost.** Two small requests to peers in each reload. A peer that answers heartbeats but not the request delays it by 7 s.
