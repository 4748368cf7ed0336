# With FRR, a node that came back lost packets at the fence

- **Found by** an independent tester (a model), area: connectors.
- **Symptom.** Three repairs of a link lost 79, 40 and 16 packets, and some clean restarts up to 209.
- **Cause.** FRR delays a new session's first update by its `coalesce-time`. A node's routes are preferred after 100 ms, so one side's routers sent traffic that the other side's still fenced.
- **Fix.** The packaged `frr.conf` has `coalesce-time 0`. One rolling restart lost 119 packets without it, and one none with it.
- **Test.** `test_the_packaged_frr_configuration_delays_no_first_update` only reads the file, since CI has no FRR. The runs had one BGP instance with that file's timers, for lack of VRFs; `vtysh -C` accepts the file itself.
- **Cost.** None. An existing copy of the file needs the line too.
