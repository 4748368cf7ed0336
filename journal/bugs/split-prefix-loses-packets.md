# A reload that split a prefix lost packets

- **The lead.** A routed reload that replaced the pool had lost 6 to 20 packets in 5 of 52 tries, and the harness was not ruled out.
- **Not repeated that way.** 52 such reloads with BIRD, two groups at a time on four busy CPUs, lost nothing, and the fence dropped nothing (`tests/known_bugs/routed_reload_loses_first_packets`, with 13 reloads a run).
- **A cause from reading.** After the reload, a node announces only the old addresses that are still in use. It adds those routes and then removes the old prefix, but its daemon need not keep that order.
  In between, a router has no route to that node for those addresses, and its fence drops that node's packets.
- **Checked by a router's route events.** FRR sent the withdrawal first in 8 of 8 reloads, and BIRD in 0 of 8. So this is a bug, but it is not shown to be the lead's cause.
- **A wrong guess.** A first version of the test read the main table, and seemed to show the same order for BIRD. Those events were the nodes' changes from MED 40 to 10.
- **Fix.** A replaced prefix already stayed for 3 s if a shorter one covered it. It now stays if any announced prefix overlaps it.
- **Test.** `test_each_node_keeps_a_route_to_an_address_whose_prefix_is_split`.
