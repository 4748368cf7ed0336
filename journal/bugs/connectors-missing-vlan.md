# A node whose port lacked one VLAN kept the traffic

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With `vlans = [0, 20]`, the owner's switch port stopped passing VLAN 20. None of 160 packets of that VLAN passed in 8 s, and the group was `protected`.

## Cause

Heartbeats and probes used only the first VLAN, and the gateway's answer counted in whichever VLAN it came.

## Fix

`VlanProber` probes every VLAN, and each answer lists the VLANs in which its sender gets answers. A node is impaired if a VLAN works only for others.
A plain timeout for each VLAN would have impaired all nodes of a network that isolates their ports in the subscribers' VLANs, which the manual allows.
The gateway is a witness too, so two nodes can place the blame. The probes of the VLAN with the most tags have the full size, which finds a port without room for the tag.

## Tests

`test_a_node_whose_port_lacks_a_vlan_hands_over` fails without the fix. `VlanProberTest` has 2 and 256 VLANs, the first VLAN, two nodes and isolated ports. In the original case 160 of 160 packets now pass.

## Cost and limits

With several VLANs, each side sends 20 probes a second in each, and at most 2,500 in all. Detection takes about 350 ms, and 700 ms with 256 VLANs.
