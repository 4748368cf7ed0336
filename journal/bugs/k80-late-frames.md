# K80: packets of ended and denied connections left late

## Who found it

Three independent testers (models), in the areas of the tunnel, of Linux interfaces and of earlier testers' leads.

## How it showed

Packets arrived after `reload` and `connections --end` had returned: 2 to 92 from a resumed gateway, up to 73 from an interface that came up again, and 14 to 72 from a
node whose clock had stopped.

## Cause

1. A frame in an AF_XDP transmit ring had no deadline, and a gateway never used the switch filter.
2. After a suspension, the first message of the fence renewed the node's token, while its own clock said that its lease still ran.

## Fix

1. Each queued frame expires with its token. `XdpSockets` checks that before each system call, and overwrites an expired frame, since a descriptor cannot be taken back. It does not
   poll a socket with such frames, because a poll transmits too. A gateway also uses the switch filter while one answers, with the token backdated to the node's.
2. An answer bounds the fence's clock from above. `SuspensionDetector` notices a later time beyond that bound. The node then takes no new token, and withdraws, for 750 ms, after which
   its lease and its held frames have expired. The switch filter's tokens had the same mistake, and have the same fix.

## Tests

`XdpPortTest.WithoutTheFilterTheQueueDropsFramesWhoseTokenExpires`, `AGatewayUsesTheFilterWhileItAnswers`, `ANodeTakesNoTokenAfterItsClockHasStopped` and `TunnelClockTest` fail without
their fixes. The original cases now pass no packet in 40 pauses, three link faults and six suspensions.

The port's own check would hide a missing fence from `pausing_node` and `FilterDropsFramesAndAnnouncementsWithAnExpiredToken`. Both now renew that check and transmit with the old token.

## Cost and limits

Three to four clock reads for each burst, and one store for each frame, on Linux interfaces. Without a filter, a pause between the last check and its system call can still release 32 frames.
A suspension goes unnoticed on a segment if it is shorter than about 40 ms.
