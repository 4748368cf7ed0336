# K74: a dead port kept the addresses for 240 ms

## Who found it

An independent tester (a model), in the area of Linux interfaces.

## How it showed

A port that failed just after the gateway's periodic ARP reply cost 224 to 244 ms, not 30.

## Cause

Any ARP reply excused missing echoes for 250 ms, also one from before the fault.

## Fix

A reply excuses them only if the echoes were already late, and the next echo ends that.

## Tests

`XdpPortTest.AnArpReplyFromBeforeAFaultDoesNotDelayItsDetection`. The original case now costs 30 to 33 ms in five of five.

## Cost and limits

None measured.
