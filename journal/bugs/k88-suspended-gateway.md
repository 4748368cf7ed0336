# K88: a suspended gateway passed nothing for a minute

## Who found it

An independent tester (a model), in the area of the tunnel.

## How it showed

After a suspension of 3 s with a stopped clock, no packet passed for another 64 s.

## Cause

A node's estimate of the gateway's clock never moved back, so every frame looked over 1 s old.

## Fix

A probe's answer returns its send time. If the estimate for that time exceeds the answer's, it starts again.

## Tests

`TunnelClockTest.FramesPassAfterTheGatewaysClockHasStopped` fails without the fix. The original case now resumes after 0.2 s.

## Cost and limits

8 bytes in each probe.
