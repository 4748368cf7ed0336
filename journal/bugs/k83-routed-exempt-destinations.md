# K83: exempt destinations did not work with the routed attachment

## Who found it

An independent tester (a model), in the area of Linux interfaces.

## How it showed

None of 20 pings to an exempt host was answered. The fence dropped all of them.

## Cause

A node announced only the pool on the outside, so subscribers' addresses had no return route and failed the source check.

## Fix

It also announces `inside_prefixes` while the policy has an exemption, or an exempt connection exists. At first the removal of the last exemption cut its connections.

## Tests

`test_an_exempt_destination_is_reached_through_the_fence` and `test_an_exempt_connection_outlives_the_last_exemption` fail without the fix. The original case now answers 20 of 20.

## Cost and limits

The outside routers must not export those prefixes. Each exempt connection changes a shared counter twice.
