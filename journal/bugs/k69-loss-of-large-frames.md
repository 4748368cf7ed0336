# K69: a link that lost only large frames kept its traffic for seconds

## Who found it

An independent tester (a model), who read the [first fix](k69-throttled-or-lossy-traffic-link.md).

## How it showed

A switch port lost 5% of the frames over 1,000 bytes, as with bit errors. Its node kept the traffic with no end, and after the [second fix](k69-wrong-blame-and-congestion.md) for about 5 s.

## Cause

A path has 25 full-size probes a second, and a verdict needed four losses. On a segment it needed them on two paths.

## Fix

The first lost full-size probe starts a loss test, with 400 more a second for 400 ms. On a segment, it starts one on each path of both nodes.
Probing at that rate all the time would take 5 Mbit/s for each path.

The test is abandoned if small probes are lost too. Otherwise it would blame the wrong end of a lossy trunk before the ARP probes have a verdict. It is also abandoned if most of one interval's
probes are lost, which shows a policer or its own load.

## Tests

`FullSizeLoss.FindsTheLossOfLargePacketsSoonAfterTheFirstLostProbe` fails without the loss test. In ten runs of the original case the last packet was lost after 0.47 to 1.02 s. Routed, two runs took 0.39 and 1.50 s.

## Cost and limits

Each lost full-size probe costs 240 kB in each direction, and four times that on a segment.

This is a partial fix. The wait for the first loss is random: at 5% it averages 200 ms on a segment, and 800 ms on a single path. So some runs still exceeded one second, until [the next fix](k69-five-percent-within-a-second.md).
Some threshold must remain too, or ordinary loss would move the traffic.
