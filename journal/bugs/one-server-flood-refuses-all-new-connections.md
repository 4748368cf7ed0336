# A server that flooded its clients' connections was never shed

- **Found by** an independent tester (a model), area: core (`one_server_flood_refuses_all_new_connections`).
- **Symptom.** 200 subscribers each had a connection to one server, which sent 450,000 first fragments or RSTs a second on them. The other subscribers lost 46% to 96% of their new connections. Its out-of-window segments filled a replica's barrier waits, which cost 1% of the others' SYN-ACKs.
- **Cause.** A remote host was no source on connections that subscribers had opened, so that a popular server is not punished for a general overload. Spread over 17 subscribers, a flood then had no heavy source.
- **Fix.** Such a host is the last source in the chain of each packet that is not steady, and it is heavy from a sixth of the load. When the barrier waits fill, heavy sources lose the packets of their connections that would be refused, too.
- **Options.** Charging every held packet, as the tester proposed, makes a popular server heavy in a storm: its SYN-ACKs and FINs are a third of the held packets, and dropping them breaks admitted connections. Exempting by flags lets a flood set those flags. So a segment is exempt only if it would answer the SYN, or be the host's first FIN or RST.
- **A gap in that fix** was found by a second tester (`server_flood_of_reset_fragments_is_not_shed`): a fragmented or corrupt RST never changes its row, so each was the first. The exemption now asks `is_unreliable_ending`, as the packet path does.
- **Test.** `ServerLoadShedding.*`. Four cases failed before their fixes, and the fifth guards the exemption. On a host with a load average of 180, the script's three variants then cost the others 0.1%, 4.6% and 3.1%.
- **Cost.** While a server is heavy, each of its packets is judged once more, and its fragments and watermark steps are dropped for all of its clients.
- **What remains.** A third tester (a model) found that fragments with RST are still shed only in part. At 450,000 packets a second, with nodes 14 ms apart and a load average of 80 to 460, the others lost 8% to 31%, and at most 4.6% with ACK instead. At 300,000 they lost 0.5%.
  The cause is unknown, and no fix was tried. The tester's guess is that these fragments wait for the primary and fill the buffers; it may also be that host's CPU limit.
  `tests/known_bugs/server_flood_of_reset_fragments_is_not_shed` is the expected failure. On a host as busy, its seven runs lost 0.8, 1.8, 4.6, 8, 28, 52 and 54%, so three exceeded its bound of 10%. Its control lost nothing in three runs, and 0.5.0 lost 72%. With `RATE=600000` it lost 19%, and its control 0.3%.
