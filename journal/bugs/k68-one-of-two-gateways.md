# K68 and K69 again: one of two gateways kept the traffic on an impaired port

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With a size limit or a throttle toward the active gateway, up to all large packets were lost with no end, while the other gateway was idle.

## Cause

The blame needs two impaired paths. With two machines the second is the router's, whose ARP replies are small.

## Fix

Each end also watches the other's probes, which shows the failing direction. If the sender's padded ARP probes all pass, the receiver is at fault. That holds for two nodes as well.

At first four lost probes sufficed. Another independent tester (a model) showed that a sender which loses 2% often passes its ARP probes for that long, and then got the traffic in 8 of 16 runs.
`InboundMonitor` now needs twelve, and its test fails with one. That case then passed six of six runs.

## Tests

`test_of_two_gateways_the_one_that_receives_no_large_frame_yields` fails without the fix. Both original cases lose no packet from 2 s after the fault.

## Cost and limits

It needs a `gateway` on that side, and a queue that drops and not only delays.
