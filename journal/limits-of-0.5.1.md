# Which limits of 0.5.1 are bugs?

A model that wrote none of them read every change of `docs/concepts` since 756b5d5f, and the removed sentences of the operator's and the deployment pages. A limit stays only with an argument that no fix is possible.

## Moved to the known issues

| Former limit | Why it is a bug | Test |
| --- | --- | --- |
| A lone survivor binds ports again from a fill of 30% (K4) | [The proof](bugs/k08-lone-survivor-binds-twice.md) shows that a survivor which serves can collide, and that no order helps once both sides together need more than the address. It does not give 30%: a prototype bound none twice at 51%. The refusals above two fifths are a cost of the chosen order | `UnknownPorts.ExpectedFailure*` |
| The pins of repeated crashes take half of the free room | [Keeping such a node from forwarding](bugs/crash-loop-fills-the-table.md#options-that-keep-both-rules) would stop them, and was not built. The README already had the consequence | `CrashLoopTest.ExpectedFailureItEndsAConnectionWhoseChallengeAckTheFirstCrashLost` |
| A collector gets no release after a recovery by two nodes | [An event leaves once one disk has it](bugs/recovery-omits-exported-releases.md). With two, every pair of nodes would have it | `recovery_omits_exported_releases` |
| A new group's subscriber tries four addresses | [The four is a constant of the search](bugs/new-group-tries-four-addresses.md) | `BlockHandover.ExpectedFailureASubscriberIsRefusedWhileAnotherAddressHasAFreeBlock` |

## Limits

| Limit | Argument |
| --- | --- |
| A lone survivor can bind a port again at all | The proof above. Only refusing every new connection for 8,370 s avoids it, also when nothing was lost |
| No release after a recovery from one disk | That disk is the same whichever blocks the other two allocated without it. So the export would have to stop whenever one node is down |
| A release that comes twice | The recovery must end the holding without the absent node, which may never return. If it does, its next holder's allocation is earlier than that release, so only the true release keeps the two holdings apart |
| No spare block gives way after a recovery | [Two runs with the same disks](bugs/block-of-a-lost-flow-skips-its-rest.md#why-no-spare-block-can-give-way) need opposite decisions. 0.5.0 had it for longer |
| Refusals on a crowded address after a recovery | The same two runs, for a reserved port. It replaces the double binding of 0.5.0 |
| A new group keeps the previous group's blocks for their holders | Any of them may have had a live mapping, so giving it away skips its rest |
| A RST beside one crash keeps its port | The survivors see the same whether or not the crashed node had passed the challenge ACK |
| A stray RST whose challenge ACK is lost, with no failure | The NAT sees what it sees after a genuine RST. A loss in the NAT's own queues during under 500 ms is no different for the hosts from a loss on the link before it |
| A dropped first packet opens despite a later deny rule | [The hosts see a run without a fault](bugs/unreleased-row-escapes-deny-rule.md), in which the packet was lost on the next link. The longer list of waits describes 0.5.0 too |
| A flooded frame leaves twice without the switch filter | [Three runs that no node can tell apart](stale-frames.md#flooded-frames). 0.5.0 had it with the filter too |
| A slow router without `fence.nft` passes a paused node's packets | [No code of the node runs](fence-by-bfd.md) between its pause and its frame, and the status says so |

The guarantees gained two conditions. That P4 needs the filter follows from the flooded frames. That UDP and ICMP may take a port after 338 s is no weaker P3: no lost flow of theirs lives longer, and a lost TCP connection has another protocol.
The 338 s for TCP before `upgrade finalize` are those of 0.5.0, and a known issue.
