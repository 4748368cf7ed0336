# A reload to address-dependent filtering opened closed full cones again

- **Found by** a model, area: upgrade. Script: `open-upgrade/filtering_reload_reopens_full_cone`.
- **Symptom.** After `endpoint_independent`, `address_and_port_dependent` and `address_dependent`, any host reached the mappings of the first mode again.
- **Cause.** The strict mode changes no row, and the next mode honored the rows' old permissions.
- **Fix.** The policy remembers the inside addresses that have had the strict mode since their last `endpoint_independent` (`ClosedCones`). They are addresses and not classes, because a subscriber can take the same steps by moving between classes.
- **Test.** `Admission.AFullConeThatAStrictModeHasClosedStaysClosed` and `AdmissionProperty`. `MappingProperty`'s model had the bug as its expectation, and now requires the refusal.
- **Cost.** A policy section, which needs format level 1: a sequence whose last reload precedes `upgrade finalize` still opens the cones. See [one admission](../one-admission.md).
