# K68 again: a router's limit on echo replies hid an MTU limit

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

The routers answered 50 echo requests a second. A node that then received no large frame kept its traffic.

## Cause

While small requests were lost and ARP probes were not, the requests were ignored. An ARP reply is small, so nothing tested that direction.

## Fix

`EchoMonitor` slows down to two thirds of the rate that the router answers, after which the requests count again. It tries the full rate every ten minutes.

## Tests

`EchoMonitorTest` fails without the slowdown. The original case loses no packet from 2 s after the fault, and 1% with a throttle, whose node is tried again.

## Cost and limits

Detection takes twelve requests, so a limit under 20 replies a second makes it take over 1 s. Measuring the limit hides an impairment for a second.
