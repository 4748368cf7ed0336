# K44: the tunnel lost packets with no fault and no counter

## Who found it

The project's own journal: the [promise check](promise-check.md) and the [runs on separate machines](power-loss.md#ten-minutes-without-a-fault).

## How it showed

A switchover through a tunnel that reorders lost packets. So did ten minutes without a fault, and no counter showed it.

## Cause

Most large frames cross the end of a datagram, and the decoder dropped a frame unless its datagrams were consecutive. A node counted neither that, nor its socket's drops, nor frames that had waited too long.

## Fix

`FrameParts` keeps the parts until the rest arrives, within the replay window. The other two drops count as `receive_overflow`, and incomplete frames are logged.

## Tests

`FrameCodecTest.ReorderingWithinTheReplayWindowLosesNoFrame` and `TunnelTest.CountsTheFramesThatWaitedTooLongForANode` fail without the fix.

## Cost and limits

A reordered frame is copied once more. A datagram that is overtaken by 64 others is still dropped as a replay. The runs on separate machines were not repeated, so their cause is not established.
