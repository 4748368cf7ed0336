# K69 again: a throttle for IP frames alone was never detected

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With HTB and a `protocol ip` filter on the primary's switch port, 89% of the outbound packets were lost with no end, while `protected`.

## Cause

The probes had their own EtherType, so they bypassed the traffic's queue.

## Fix

The path probes are IPv4 packets. A node uses them toward another only once one has been answered, so a switch that drops them impairs nobody.

## Tests

`test_a_node_whose_port_loses_only_ipv4_packets_hands_over` fails without the fix. The original case loses no packet from 2 s after the fault.

## Cost and limits

The XDP program reads two more header fields of each packet on a segment. A queue that selects by address, protocol or flow, as `fq_codel` does, still spares the probes.
