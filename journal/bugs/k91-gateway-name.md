# K91: a passing DNS failure kept a node down

## Who found it

An independent tester (a model), in the area of the tunnel.

## How it showed

A node restarted while the name of one of two gateways did not resolve. It exited with 2, after which the unit does not restart it.

## Cause

The name was resolved once, at the start, and any failure was an error in the configuration.

## Fix

A thread resolves it while that gateway is silent. So the node starts with the other gateway, and also follows one that moves. Exit code 1 would have kept it down for as long as DNS is.

## Tests

`TunnelTest.ANodeStartsWithoutDnsAndFollowsItsGatewaysName` fails without the fix. In the original case the node runs and logs the name.

## Cost and limits

One thread for each gateway. A misspelt name now shows in the log and the status instead of the exit code.
