# K85 again: with thousands of prefixes, a routed stop lost packets for seconds

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With 16,384 prefixes, each clean stop cut flows for 2 to 3 s, and the primary kept moving with no fault.

## Cause

The drain did not wait for that many routes. A node also read all of its own routes again at each change, took that for a stall, and changed its metric once more.

## Fix

With over 1,024 prefixes, the drain and the start last 0.2 ms longer for each. The kernel filters the dump, events of the node's own routes are ignored, and the repair tests 1,024 routes a second instead of all.

## Tests

`XdpPortTest.ALargePoolProlongsARoutedNodesDrain` and `XdpPortTest.ARoutedNodeDoesNotReadItsOwnRoutesAgain` fail without the fix. The original rolling restart loses no packet.

## Cost and limits

A stop takes up to 13 s longer with 65,536 prefixes. A crash with such a pool still waits for the routers.
