# One recovery refused TCP to half of the subscribers of a nearly empty address

- **Found by** an independent tester (a model), area: the NAT's fixes. Script: `quarantine_refuses_tcp_while_pool_shows_free`.
- **Symptom.** At format level 1 with `port_block_size = 16`, 516 of 1,000 subscribers were refused TCP for 8,370 s, with 1.6% of the ports in use. 0.5.0 refused none.
- **Cause.** Every subscriber reserved 16 ports, which was its whole spare block. Spare blocks fill 88% of an address, and a recovery withholds reserved ports from TCP.
- **Fix.** A set is at most an eighth of a block, unless the subscriber's mappings call for more. The reserver also shrinks the sets that an idle subscriber has from 0.5.0, which an upgrade would otherwise keep for ever.
- **Test.** `PortQuarantine.SmallSpareBlocksKeepMostPortsForTcp`, `PortQuarantine.TheReserverShrinksTheLargerSetsOfAnIdleSubscriber`.
- **Cost.** With blocks of 16, the fifth new mapping within one sync waits for the disks, where the seventeenth did. Blocks of 64 or more are unchanged.
- **What remains.** Blocks of 1 or 2 ports are still withheld whole, which matters from about 16,000 subscribers for each address.
  Recoveries still add up: each can lose connections on the ports that were reserved or bound at that time, and no state says which.
