# K86 again: a segment's next owner had to resolve every neighbour at once

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

Each switchover lost 4,600 to 9,000 packets with 8,000 on-link subscribers, and about 100 with 200 whose ARP replies took up to 100 ms.

## Cause

The new owner started with an empty neighbour table, and a frame waits only 50 ms.

## Fix

Each node sends the others the neighbours that it uses. A longer wait would have let a scan fill the queue of waiting frames, and ARP requests from every node would have tripled the broadcasts.
If a shared address differs from one in use, the neighbour is asked again.

## Tests

`XdpPortTest.ANodeNeedsNoArpReplyFromANeighbourThatAnotherUses` fails without the fix. Both original cases lose no packet in two switchovers, and the longest delay is 13 ms instead of 410.

## Cost and limits

One frame to each other node for every four neighbours, every 15 s. A node takes shared entries only until its table has 32,768, and learns of a new neighbour up to 250 ms late.
