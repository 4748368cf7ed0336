# GRE and ESP on shared addresses

## Problem

Site-to-site tunnels and IPsec without UDP encapsulation were dropped as `unsupported_protocol`. They have no port that could tell two subscribers of one address apart.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Two subscribers, one remote host | Pair ESP's SPIs by their timing; refuse the second | Refuse. The inbound SPI is negotiated under encryption, so any pairing is a guess |
| What excludes the second | The subscribers' locks; the external address's lock and sequence number | The address's. Two subscribers' locks do not exclude each other, and replay could run one's insertion before the other's removal. The record reuses the pool access, with the port 0 |
| What keeps the address from retiring | A port bound as an anchor; a count for each address | The count. An anchor would have brought pairing and draining for free, but its port could not be the row's external port, which every block look-up on the common path reads |
| Power loss | Reserve ahead, as for ports; wait for the disks | Wait. The remote address is not known in advance. A lost refresh is covered by keeping expired rows until the recovery quarantine may end. That is the sweeper's choice and no rule of the transaction, so replay needs nothing |
| The audit record | A new kind; an allocation with a remote address | An allocation, so that holdings, baselines and implied releases apply. A file stores the remote address in the two ports. One remote's record does not settle a gap for the others |
| On by default | A key; always | Always. The firewall already denies by protocol |
