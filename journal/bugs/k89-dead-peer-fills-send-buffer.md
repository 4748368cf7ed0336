# K89: heartbeats to a dead peer blocked those to the other

## Who found it

An independent tester (a model), in the area of the tunnel.

## How it showed

With `unres_qlen_bytes` above the socket's send buffer, the two survivors of a power loss had an outage of about 1.5 s in each ARP cycle.

## Cause

Datagrams that wait for ARP are charged to their socket, and both peers shared one.

## Fix

Each peer has its own sending socket. Both have the node's port, so firewall rules still match.

## Tests

`SocketNetworkNamespaceTest.DatagramsThatWaitForADeadPeersArpReplyDoNotBlockThoseToTheOther` fails without the fix. In the original case 9,999 of 9,999 packets pass.

## Cost and limits

The link thread polls one more descriptor.
