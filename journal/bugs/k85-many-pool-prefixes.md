# K85: part of a large pool stayed unannounced after a restart

## Who found it

An independent tester (a model), in the area of Linux interfaces.

## How it showed

With 1,024 prefixes, a restarted node announced only 747 or 897 of them, and 10 to 25 of 250 flows lost every outbound packet.

## Cause

Each change of the metric rewrites all routes. BIRD's netlink socket overflowed, and its next scan was up to 60 s away.

## Fix

`node.conf` sets `netlink rx buffer` to 128 MiB, and `scan time` to 5 s.

## Tests

`test_bird_buffers_a_burst_of_routes` pauses BIRD during a burst, and fails with the old file. The original case, which depends on scheduling, passed 12 restarts.

## Cost and limits

The kernel uses that memory only while BIRD lags. More than 1,024 prefixes, and FRR, were not tested.
