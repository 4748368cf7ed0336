# The simulator expected a hairpin to a retired address (K49)

- **Found by** a model, area: simulator, with seed 45000500088054 of 0.5.0.
- **Symptom.** A false report of P4, for a packet that rightly left on the outside.
- **Cause.** The checker took the deterministic pool's address for the NAT's at all times.
- **Fix.** Such a packet may leave on the outside while no live flow has that address. The checker still reads nothing of the policy.
- **Test.** `MemberTest.TheSimulatorExpectsNoHairpinToAnAddressThatIsNotInThePool`. The seed has had another schedule since.
- **Cost.** A draining address without a live flow is not checked for hairpins.
