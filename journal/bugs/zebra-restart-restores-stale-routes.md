# A restart of zebra alone gave a withdrawn node its traffic back

- **Found by** an independent tester (a model), area: network. Script: `open-network/zebra_restart_restores_stale_routes`.
- **Symptom.** Half of the flows had outages of 5.6 to 5.8 s.
- **Cause.** The node lifted its block of BGP once any zebra read events. The old bgpd was not yet connected to it, and announced the routes that it had kept.
- **Fix.** A bgpd that has outlived its zebra keeps BGP blocked until it ends. The inode of its VTY socket identifies it. Waiting only for its reconnection would not do, since a new zebra cannot report the routes that were removed before its start.
- **Test.** `ZebraGuardTest.BgpStaysBlockedUntilTheBgpdOfAnEndedZebraRestarts`.
- **Cost.** After a restart of zebra alone, the node stays withdrawn until bgpd restarts too, as it does under `watchfrr`. It used to return after 12 s.
- **Not covered.** An ftnat that starts after the old zebra's end, and a zebra that is replaced between two checks, which are 50 ms apart.
