# K103 again: a reload accepted an MTU above a gateway's

## Who found it

An independent tester (a model), in the area of the operator's tools.

## How it showed

`inside_mtu = 1600` was accepted. The gateway's next start exited with 2, which stopped all traffic.

## Cause

Only the nodes' own interfaces were checked.

## Fix

The gateway states its interfaces' MTUs in each answer, and each node checks a raised MTU against them.

## Tests

`test_a_reload_refuses_an_mtu_that_a_gateway_could_not_start_with` fails without the fix. The original reload now exits with 2.

## Cost and limits

A gateway that has not answered since a node's start is not checked.
