# K92: a crash leaked a ring's buffers, and a refusal was one-sided

## Who found it

Two independent testers (models), in the areas of the tunnel and of earlier testers' leads.

## How it showed

1. A gateway that was killed at one instant left all 128 buffers of its lane in use, through every restart.
2. A replaced machine logged no refusal, and made 700 handshakes a second.

## Cause

1. The buffers were marked before their publication, and only the network end cleared a mark.
2. A hello had only its sender's address, so only one end saw the mismatch.

## Fix

1. A buffer records its descriptor's position, and the next process frees those beyond the publication.
2. A hello has both addresses.

## Tests

`RingPortTest.TheNextProcessReclaimsOnlyTheBuffersThatACrashLeftUnpublished` and `SocketNetworkTest.AReplacedMachineLearnsWhyItIsRefused` fail without the fixes.
In the original cases no buffer stays in use, and the machine logs both refusals and dials 46 times a second.

## Cost and limits

One more store for each frame that a process generates on a ring, in a cache line that it writes anyway.
