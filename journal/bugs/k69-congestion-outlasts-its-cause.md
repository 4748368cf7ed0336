# Congestion of all links outlasted its cause

## Who found it

An independent tester (a model), who read the [fixes for K69](k69-wrong-blame-and-congestion.md).

## How it showed

After a peak of 2 s on three links of 11 Mbit/s, up to 38% of the packets were lost every few seconds, with no end. 0.3.0 lost none after the peak.

## Cause

The three hold-downs ended at different times. The last impaired node then had two unimpaired peers and gave them its traffic, which congested them again.

## Fix

A node that has kept its traffic gives it up only while its probes show the impairment, and not during the hold-down.

## Tests

`HoldDownTimer.AfterCongestionOfAllLinksOnlyCurrentEvidenceMovesTheTraffic` fails without the fix. The original case loses at most 0.4% in any later second, on a segment and routed.

## Cost and limits

During the peak a segment still loses 34% where 0.3.0 lost 16%, since the probes take about 1.5 Mbit/s of each link, which was [fixed later](k69-probes-on-a-saturated-link.md). Fewer full-size probes would find an
MTU limit or bit errors too late. The routed attachment loses 16%.
