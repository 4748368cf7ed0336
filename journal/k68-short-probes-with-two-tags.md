# K68 again: with 802.1ad, a full-size probe is shorter than a full-size frame

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With interfaces of MTU 1,504, a switch port that returned to 1,500 passed no full-size packet, while the group was `protected`.

## Cause

A packet socket sends at most the MTU plus 14 bytes unless the outer tag is 802.1Q, so `PaddedFrameSender` shortens the probe by up to 8 bytes.

## Fix

None; the bug is open. Requiring 8 bytes more at start-up would stop working installations at their upgrade. Only a worker's AF_XDP socket can send the longer frame, and the link thread cannot use that.
Neither was built. The manual now recommends the larger MTU.

## Tests

`segment_qinq_probe_is_short` shows it.

## Cost and limits

None.
