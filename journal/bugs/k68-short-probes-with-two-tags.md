# K68 again: with 802.1ad, a full-size probe is shorter than a full-size frame

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With interfaces of MTU 1,504, a switch port that returned to 1,500 passed no full-size packet, while the group was `protected`.

## Cause

A packet socket sends at most the MTU plus 14 bytes unless the outer tag is 802.1Q, so `PaddedFrameSender` shortened the probe by up to 8 bytes.

## Fix

The limit does not apply to a frame with a segmentation offload header, and the kernel sends one that fits a single segment as it is. `ControlSocket` uses that for a frame that was refused as too long.
The offload's checksum goes into the padding. Requiring a larger MTU at start-up would have stopped working installations.

## Tests

`test_a_port_without_room_for_two_vlan_tags_is_impaired`. In the original case 40 of 40 full-size packets pass.

## Cost and limits

A network that never passed a full-size frame with two tags now shows as impaired. Only veth was tested.
