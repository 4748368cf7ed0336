# A standby gateway that lost most heartbeats took the addresses again and again

**Found by** an independent tester (a model), area `connectors`. Rank 3. 9639e88 has it, with more loss.

**Symptom.** The standby's two ports lost 90% of the frames toward it, and 3% of all traffic was lost with no end.

**Cause.** After 15 ms without a heartbeat it suspected the owner, which ranks below its own `degraded`. Gateways have no peer network to contradict that.

**Fix.** While its own link is impaired, a gateway claims only after 500 ms of silence.
A first version also waited while the path to the owner failed. An independent tester (a model), area `links`, found that an intact standby was then slow to replace an owner that lost frames just before its crash: 0.5 s, and 0.02 s now.

**Test.** `tests/known_bugs/run lossy_standby_gateway_takes_addresses`, which must pass. The losses lasted the whole 10 s before the fix, and now end after 0.4 s.

**Cost.** An impaired standby takes 0.5 s to replace a crashed owner. The group is not protected then.
