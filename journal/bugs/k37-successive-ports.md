# K37: with large blocks, successive mappings come from the same 64 ports (open)

**Found in** [the project's journal](../port-reservations.md).

**Symptom.** With `port_block_size` above 64, each 8 to 64 successive mappings of a subscriber have random ports of one group of 64. So the next port is as easy to guess as with the default block size.

**Cause.** A set of reserved ports is a bitmap of one group, and a subscriber's row has room for two sets.

**Not fixed.** These were rejected on paper, and none was built:

| Option | Why not |
| --- | --- |
| One port for each set | Every third connection of a burst would wait for the disks |
| A keyed permutation from a group's bits to the block's ports | It changes the meaning of the stored reservations and quarantines, which protect P3, and no migration can express the old ones in it |
| Interleaved groups | The same, and the ports are as easy to guess |

**Test.** `PortBlocks.GiveSuccessiveMappingsPortsOfOneGroup` asserts today's result.
