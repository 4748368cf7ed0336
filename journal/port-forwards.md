# Port forwards, port ranges and static addresses

## Problem

A static mapping was one port in the file. A portal that sells forwards had to edit three files and reload, and a business with its own address could pass neither a ping nor GRE.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where a forward lives | A row of the connection table; a list in the policy, beside the settings | The policy. A forward may take any port, also below 1024, keeps its block from everybody, is audited, waits for the disks and ends its connections when removed. The policy's static mappings had all five. A row would have needed each again. The price is a policy batch for each change |
| A reload and the forwards | Replace them; keep them | Keep. They are outside `NatSettings`, so the digest, `show-config` and the file monitor do not see them. A reload that would strand one is refused, rather than deleting a customer's forward silently |
| A range | One entry for each port; one entry | One entry, found by a hash of the address and a binary search. An address without mappings costs one hash miss, as before. One audit record covers the range |
| One-to-one | Stateless; rows | Rows, so that the firewall, the counters and the steady path apply. A protocol without ports has a row with both ports 0. It is a `StaticMapping` of all ports and of `Protocol::kNone` |
| An inbound ping's key | The identifier as the local port, with a marker; as the remote port | The remote port: the identifier belongs to the end that sends the request. The two legs of a hairpin then fit without a special case |
| Adding a static address for an active subscriber | Refuse, as for a static mapping; end its connections | End them. A subscriber always has connections, so the refusal would need a deny rule, a command and two more reloads. A forward does the same only with `--end-connections` |
| Whether a static address still has rows | 196,608 look-ups in the mapping table; a count | The subscriber's connections less its exempt ones. That count fits the padding of its second row, and only exempt connections write it |
| Forwards in a fleet | Allow; refuse | Refuse. An address that moves between shards would have to take its forwards along |

## What went wrong

The first choice of a free port preferred unowned blocks to spare ones. Spare blocks fill nine tenths of an address, so each address's forwards landed in a random block. It now takes the highest ports whose
block is unowned or can be released.
