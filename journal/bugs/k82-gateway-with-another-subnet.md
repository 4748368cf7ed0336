# K82's fix left a reconfigured gateway without its pool

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

After the gateway alone restarted with `port = "xdp"` or a wider subnet, none of 32 subscribers got a reply. 0.3.0 passed.

## Cause

A node cut the pool to the subnet of its own file at its start.

## Fix

The gateway states its subnet in each answer.

## Tests

`test_a_gateway_that_restarts_with_a_wider_subnet_gets_its_pool` fails without the fix. Both original cases pass.

## Cost and limits

Every tunnel node now has the pool thread.
