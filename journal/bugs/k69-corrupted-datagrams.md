# K69 again: a tunnel link that corrupted datagrams was never detected

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With a wrong UDP checksum in 20% of the datagrams, 27% of all packets were lost with no end, while `protected`.

## Cause

Linux counts those in the socket's drop counter, whose every change excused the pending probes.

## Fix

The counter is read only when the socket has had a backlog of an eighth of its buffer.

## Tests

`DataSocket.OnlyAnOverflowExcusesLostProbes` fails without the fix. The original case loses no packet from 2 s after the fault.

## Cost and limits

Drops for lack of the kernel's UDP memory now count as an impairment.
