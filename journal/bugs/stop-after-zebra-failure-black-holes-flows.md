# With FRR, a clean stop after zebra's failure black-holes flows

- **Found by** an independent tester (a model), area: routed attachment.
- **Symptom.** zebra and ftnat are killed, and ftnat starts again. After about 4 s the group is `protected`, although bgpd has no zebra and repeats the old process's routes at MED 10.
  After a clean stop of that node the routers keep it as a next hop, and its flows lost every packet for the remaining 21 s of the test. `watchfrr` ends this state if it restarts bgpd too.
- **Cause.** The new process has never seen a zebra (`has_seen_zebra_`), so it neither looks for a bgpd without one, nor leaves the blocking rules at its exit. The stale routes count as its announcement.
  The survivors do not outrank a peer whose last health was withdrawn.
- **Fix.** A process that has seen no zebra looks for a bgpd once a second. If no `zebra.vty` listens either, zebra has ended, and the node blocks BGP as for any failed zebra. The VTY socket keeps an FRR whose netlink subscriptions ftnat does not recognize from being blocked.
  The survivors' policy is unchanged: outranking after each clean stop would cost every restart two more rounds of UPDATEs.
- **Test.** `ZebraGuardTest.ANewProcessBlocksABgpdWhoseZebraHasEndedBeforeIt`, and the script `stop_after_zebra_failure_black_holes_flows`, which now loses 0 of 4,736 datagrams.
  That script waited for `protected` before the stop, which was a part of the bug. It now fails if the node is `protected`.
- **Cost.** A routed node with BIRD reads `/proc/net/unix` once a second. An unrelated bgpd without a zebra in the node's network namespace counts as a failure.
