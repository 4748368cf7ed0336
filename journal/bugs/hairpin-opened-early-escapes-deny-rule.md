# A hairpin that preceded its forward escaped a deny rule

- **Found by** a model, area: features. Script: `open-features/hairpin_opened_early_escapes_deny_rule`.
- **Symptom.** A guest sent to an external port before that had a forward. Its next packets reached the forward's subscriber against a rule that had been in force all along.
- **Cause.** A port without an owner has no peer, so the sender's row was admitted. A live row was never judged again, and the rule matched only that row.
- **Fix.** The opening of a hairpin's second row judges both rows with their real inside endpoints (`Transaction::judge_hairpin`). That also covers a receiver that later sends into the guest's hole.
- **Test.** `Admission.AHairpinThatPrecedesItsForwardIsJudgedWithItsReceiver`, `AHoleThatWasPunchedForAnUnknownPeerIsJudgedWhenThatPeerUsesIt` and `AdmissionProperty`.
- **Cost.** With firewall rules, a hairpin's transactions take one lock that all workers share, and its second row needs up to four more rule look-ups. See [one admission](../one-admission.md).
