# Two groups on one switch deposed each other's primaries

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With the same `group_id` on different segments, each switchover of one group caused up to 37 elections in the other.

## Cause

The filter had one epoch for all of its ports.

## Fix

It keeps one for each pair of group addresses, which a request now has. A fingerprint of the key would lose the epoch at each change of the key.

## Tests

`XdpPortTest.AGroupWithOtherAddressesHasItsOwnEpochInTheFilter` fails without the fix. In the original case the epoch stays at 3.

## Cost and limits

A group that changes its first addresses starts with no epoch in the filter, as after `attach`.
