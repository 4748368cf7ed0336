# `explain` was wrong for a new IPv6 subscriber

- **Found by** a model, area: audit. Script: `open-audit/explain_is_wrong_for_new_ipv6_subscriber`.
- **Symptom.** It said `allowed` where the pool was exhausted, and `unsolicited` for a hairpin that passed.
- **Cause.** For a prefix without a row, the dry run had a copy of the admission that checked only the firewall, and planned no external endpoint.
- **Fix.** The copy is gone. The dry run is an ordinary `Transaction` that assumes the subscriber's class.
- **Test.** `Nat64.ExplainsTheHairpinAndThePortOfANewSubscriber`.
- **Cost.** None.
