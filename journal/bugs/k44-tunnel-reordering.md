# K44: the tunnel lost packets with no fault and no counter

## Who found it

The project's own journal: the [promise check](../promise-check.md) and the [runs on separate machines](../power-loss.md#ten-minutes-without-a-fault).

## How it showed

A switchover through a tunnel that reorders lost packets. So did ten minutes without a fault, and no counter showed it.

## Cause

Most large frames cross the end of a datagram, and the decoder dropped a frame unless its datagrams were consecutive. A node counted neither that, nor its socket's drops, nor frames that had waited too long.

## Fix

`FrameParts` keeps the parts until the rest arrives, within the replay window. The other two drops count as `receive_overflow`, and incomplete frames are logged.

## Tests

`FrameCodecTest.ReorderingWithinTheReplayWindowLosesNoFrame` and `TunnelTest.CountsTheFramesThatWaitedTooLongForANode` fail without the fix.

Ten minutes without a fault, at 04e8214, lost none of 1,175,116 packets through the tunnel, none of 1,178,601 on a segment and none of 1,151,756 routed. The packets had the full size, and the tunnel
no segmentation offload. All three ran at once in namespaces, on four CPUs of a busy host, and ended in epochs 49, 14 and 42. An earlier run had lost 4 of 180,000 through the tunnel. That did not repeat
in two runs of five minutes before this fix either, so reordering is only its likely cause.

## Cost and limits

A reordered frame is copied once more. A datagram that is overtaken by 64 others is still dropped as a replay. The runs on separate machines were not repeated, so their cause is not established.
