# GRE made a reload fail after it had ended connections

- **Found by** a model, area: features. Script: `open-features/gre_fails_reload_after_it_ended_connections`.
- **Symptom.** A reload that added a static address ended its subscriber's connections, and was then refused, because other subscribers' GRE had taken the address meanwhile.
- **Cause.** `plan_shared_portless` ignored the closed mappings.
- **Fix.** A new GRE or ESP connection is refused as `mapping_removed` if its external or its inside address is becoming static.
- **Test.** `Admission.GreDoesNotTakeAnAddressThatIsBecomingStatic`.
- **Cost.** Those first packets are lost for the 2 s of the reload. The refusal pairs nobody with the address.
