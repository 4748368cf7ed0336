# A hairpin between IPv6 hosts got no Packet Too Big

- **Found by** a model, area: connectors.
- **Symptom.** A packet 1 to 20 bytes above `inside_mtu` was dropped silently.
- **Cause.** Its length was checked only after its translation to IPv4, where no error is sent.
- **Fix.** The check of the route compares the IPv6 length. A packet more than 20 bytes too long is refused before its route is known, so its sender learns the MTU in two steps.
- **Test.** `Nat64.AHairpinBetweenHostsThatExceedsTheInsideMtuGetsPacketTooBig`.
- **Cost.** None.
