# K75: a stalled thread of an attachment went unnoticed

## Who found it

An independent tester (a model), in the area of Linux interfaces.

## How it showed

With a segment's ARP thread stalled, all outbound traffic was lost once the router's ARP entry expired. The node was `healthy`.

## Cause

These threads had no stall detector, and the check of the gateway ran on the stalled thread.

## Fix

The link thread watches each task's progress with a `StallTimer` of 500 ms.

| Thread | Reaction | Why |
| --- | --- | --- |
| ARP | The node withdraws | |
| Route announcer | It is impaired. Once it withdraws, it ends its BFD and BGP sessions | Only that thread could remove the routes. Ending the sessions at once would withdraw the last nodes that forward if all wait for a kernel lock |
| Route reader, router prober | It is impaired | It can still forward, and a large table can keep all three readers busy at once |

A node without BFD now withdraws after 400 ms, not 1 s. A tester of the connectors had shown that a crashed routing daemon took all of P5's second with cold standbys; it now takes 361 to 421 ms.

## Tests

`XdpPortTest.AStalledArpThreadIsAPathFault` fails without the fix, and `test_stalled_threads.py` stalls the routed threads of a real process. Both original cases now lose no packet.

## Cost and limits

The announcer wakes every 50 ms instead of every second.
