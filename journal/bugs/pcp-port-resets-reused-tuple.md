# A reused 5-tuple on a PCP port was reset

- **Found by** a model, area: specs. Script: `open-specs/pcp_port_resets_reused_tuple`.
- **Symptom.** A SYN just before a closed connection's deadline passed, and the subscriber's SYN-ACK got a RST.
- **Cause.** An inbound SYN restarted the timer only on a static mapping.
- **Fix.** It also does while a PCP mapping admits it.
- **Test.** `Pcp.ASynToAMappedPortProlongsAClosedConnectionForItsAnswer`.
- **Cost.** One look-up for an inbound SYN on a live row, in a class with `pcp`.
