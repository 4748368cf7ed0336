# K69: a throttled or lossy traffic link kept its traffic

## Who found it

Two independent testers (models), in the areas of the tunnel and of earlier testers' leads.

## How it showed

A tunnel link of 10 Mbit/s under a load of 18 passed nothing for 5 s, again and again. A switch port with 30% loss cost a quarter of all packets. The group was `protected`.

## Cause

The ports measured only the gap between answers, not their age or the share that is lost.

## Fix

`PathMonitor` and `HoldDownTimer`; [K68](k68-mtu-limited-traffic-link.md) has the probes and the reaction. Three rules keep a busy host from looking like a bad link:

- Time is counted in probes, so the prober's own pause ages nothing.
- Consecutive losses are one event, and late answers must arrive in five separate intervals. A paused far end answers all at once.
- Each answer has the drop counter of the far end's socket. If that or the local one changes, the pending probes do not count.
  The far end also adds its pauses. Without that, repeated pauses of a gateway counted as interruptions, and kept the group unprotected for over 30 s.

The first limit for the age was 250 ms alone. Six of 20 throttled cases then missed the second, with up to 2,044 ms, partly because that run's load was unpaced and its queues grew slowly.
With 100 ms above the path's minimum and a paced load, 19 took 302 to 428 ms. The tunnel's throttled transmit direction with cold standbys took 844 ms, probably because the old
primary's reports wait in the same queue.

## Tests

`PathMonitorTest`, `HoldDownTimer`, and the lossy case of `test_link_faults.py`, which fails on 9639e88. `measure_link_faults.py` has all 60 cases. In the original cases 29,998 of 29,998 frames
now pass the throttled tunnel, 29,787 of 30,003 the lossy one, and no packet is lost after the first second on a segment or routed.

## Cost and limits

An idle throttled link passes every probe. So its node is tried again, and the group counts as protected, after 2.3 s and then at intervals that grow to 17 s; each try
disturbs that node's flows for about 300 ms. Loss below about 3% is not reliably detected. A tunnel with a round trip of over 250 ms is now degraded.
