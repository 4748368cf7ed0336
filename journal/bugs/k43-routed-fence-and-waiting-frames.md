# K43: the routed fence missed a frame that waited for its next hop

## Who found it

The journal listed it, in [second-reading.md](../second-reading.md).

## How it showed

Only by reading. A worker that was paused between a waiting frame's deadline check and its transmit kept the sessions up, and could emit the frame at any later time.

## Cause

`XdpQueue` published a token's time only between `take_fence_token` and `transmit`.

## Fix

It also publishes the oldest waiting frame's while it retries those, and flushes before it clears it. [K80](k80-late-frames.md) adds a check just before the system call.

## Tests

`XdpPortTest.TheRoutedFenceSeesTheTokenOfAFrameThatWaitedForItsNextHop` fails without the fix.

## Cost and limits

With no filter at all, a pause between the last check and its system call still releases frames. No check by the sender can exclude that, so `test_fencing.py` has it as an expected failure.
