# K69 again: a restart hid a port that passed no IPv4

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** After a restart, a node whose switch port dropped IPv4 got traffic again and lost all of it, while `protected`. Conversely, a new filter that matched only the probes impaired all nodes with no end.

**Cause.** A process used [IPv4 probes](k69-ip-only-throttle.md) toward a node from the first answer on, and never before it.

**Fix.** The nodes use them while any node has had an answer in the last second. They tell each other, also without IPv4.

**Tests.** `test_a_port_that_has_never_passed_an_ipv4_packet_is_impaired` and `test_a_switch_that_begins_to_drop_the_ipv4_probes_impairs_no_node_for_long`. Both original cases lose no packet.

**Cost and limits.** A new filter for the probes makes the group `degraded` for a few seconds. One on a single node's path impairs that node. A loss of all IPv4 on every port looks like such a filter.
