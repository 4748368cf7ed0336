# K82: a gateway never learned of a reloaded pool

## Who found it

Two independent testers (models), in the areas of the tunnel and of the operator's tools.

## How it showed

After a reload added an address in the outside subnet, 0 of 20 replies reached it. After a restart of the gateway, the same held for the draining address.

## Cause

The gateway answered ARP for the pool of the file that it had started with.

## Fix

Each node sends its policy's on-link addresses in `PoolChunk` messages until the gateway acknowledges their version, which a new session resets. The gateway uses the union
over the nodes that are not withdrawn, and keeps the last one while there are none. It ignores its file's pool, which may name an address that another group has by now.

## Tests

`test_gateway_pool.py` fails on 9639e88. `PoolTransfer.AdoptsOnlyTheNewestCompletePool` has reordered and repeated chunks. Both original cases pass.

## Cost and limits

A gateway follows a change within about 130 ms, which is before `ftnat reload` returns.
