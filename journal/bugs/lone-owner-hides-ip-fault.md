# An owner that lost all IPv4 while the standby was down keeps the traffic (open)

**Found by** an independent tester (a model), area `links`. Rank 2.

**Symptom.** The standby gateway is down, and the owner's outside port stops receiving IPv4. The healthy standby starts 3 s later. Packets are lost for all 10 s of the run, and the group is `protected`.

**Cause, from the code and not confirmed.** The silence of its reflected probes clears the owner's `had_reflection_` in `PeerPathProber`. Neither gateway then gets IPv4 answers, so they use probes that are not IPv4, and those pass.
That cannot be the whole cause: a version in which a lone owner kept the flag also lost packets for 5 to 10 s.

**Not fixed.** Keeping the flag while no peer is heard was considered and not tried. The reflected probes restart when the peer appears, so their silence would clear it 300 ms later.
Keeping it for longer could blame a healthy owner once a filter for the probes is added.

**Test.** `lone_owner_hides_ip_fault` is expected to fail.
