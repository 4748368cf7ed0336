# A gateway that lacked CPU time dropped most frames at its own fence

- **Found by** a model, area: network, from a failure of `test_of_two_gateways_only_the_one_that_loses_ipv4_packets_is_impaired` on a busy host.
- **Symptom.** No second was intact for two minutes. The gateway had sent 138,221 frames to the nodes, emitted 33,480, and fenced 86,897 datagrams.
- **Cause.** One poll accepted up to 1,024 frames from the network, but read only 16 datagrams from the nodes. At a low rate each has one frame. So a thread that fell behind went on accepting everything, while the answers aged in its socket.
- **Fix.** It reads the socket until that is empty, or for as many frames as it may accept. With both gateways on one CPU beside 24 busy loops, in two alternated runs each, they emitted 1,411 and 1,909 of about 45,500 frames before, and 44,963 and 44,914 after, with none fenced. Reading only eight times as many datagrams still collapsed in one of two runs beside 28.
- **Test.** `TunnelTest.AGatewayThatHasFallenBehindReturnsAsManyFramesAsItAcceptsInOnePoll`.
- **Cost.** None while the socket has no backlog. The tunnel's throughput was not measured again.
- **Not covered.** That test with real clients still needs one second without a loss, so it fails if the host gives the gateway less time than the traffic takes.
