# Hairpins to an IPv6 host repeated their identification

- **Found by** a model, area: specs. Script: `open-specs/hairpin_to_ipv6_repeats_identification`.
- **Symptom.** Two subscribers of one address sent 1,400 bytes to an IPv6 host. ftnat fragmented both with one source and one identification.
- **Cause.** Only a packet above `inside_mtu` got a new identification, but NAT64 fragments at `lowest_ipv6_mtu`.
- **Fix.** With NAT64, a hairpin without DF gets one above that size.
- **Test.** `Nat64.HairpinsThatAreFragmentedTowardAHostGetDifferentIdentifications`.
- **Cost.** Such hairpins between IPv4 subscribers get a new identification too.
