# A new primary was protected although the log had just been too slow for a link

- **Found by** a model, area: network, from failures of `test_half_working_link[rate_limit-*]` on a busy host.
- **Symptom.** One sample said `protected` while the link was limited. With six runs at once on two CPUs, 1 of 16 failed.
- **Cause.** There were two. After an election, which a stall of the host causes, the new primary had no verdict on any link until its own log was late: it was `protected` for 120 to 200 ms. And the test checked the second half of its samples, although a starved test process had taken only three, and had sent nearly all of its flows 20 ms before the second.
- **Fix.** A former primary reports the links that it had found slow for 2 s more, with the flag that its rate probes use. The test starts its time for the detection once 500 flows are sent. On a quiet host that checks the same samples as before, from 2 to 4 s.
- **Test.** `MemberTest.ASlowLinkIsStillReportedJustAfterASwitchover`.
- **Cost.** After an election with a slow link, the group is protected up to 2 s later.
