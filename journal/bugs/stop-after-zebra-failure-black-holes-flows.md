# With FRR, a clean stop after zebra's failure black-holes flows

- **Found by** an independent tester (a model), area: routed attachment.
- **Symptom.** zebra and ftnat are killed, and ftnat starts again. After about 4 s the group is `protected`, although bgpd has no zebra and repeats the old process's routes at MED 10.
  After a clean stop of that node the routers keep it as a next hop, and its flows lost every packet for the remaining 21 s of the test. `watchfrr` ends this state if it restarts bgpd too.
- **Cause.** The new process has never seen a zebra (`has_seen_zebra_`), so it neither looks for a bgpd without one, nor leaves the blocking rules at its exit. The stale routes count as its announcement.
  The survivors do not outrank a peer whose last health was withdrawn.
- **Suggested fix** (untested). Call `find_bgpd_inode` once a second also when no zebra has been seen, and let the survivors outrank an unreachable peer whatever its last health.
- **Test.** `tests/known_bugs/stop_after_zebra_failure_black_holes_flows`, an expected failure.
- **Open.**
