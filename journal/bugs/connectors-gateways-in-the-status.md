# The status ignored the gateways

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With the standby gateway's port down the group was `protected`, and still was after the other's crash had stopped all traffic.

## Cause

A gateway did not report its port's fault, and a node was content with any one that answered.

## Fix

Each answer has that fault. The status is `degraded` unless two gateways could forward, or the only one. It is no impairment, since all nodes share it, and a fleet's moves do not wait for it.

## Tests

`test_a_group_is_not_protected_while_its_standby_gateway_could_not_forward` fails without the fix. The original case is no longer `protected`.

## Cost and limits

A gateway's impaired link shows only in its choice of the active gateway.
