# A ping let GRE and ESP escape the isolation rule

- **Found by** a model, area: features. Script: `open-features/ping_lets_gre_escape_isolation_rule`.
- **Symptom.** After one of two subscribers had pinged with the identifier 0, they exchanged GRE and ESP despite the rule.
- **Cause.** ICMP, GRE and ESP share a value in `MappingKey`. The prediction of the GRE packet's source found the ping's mapping, and so missed the receiver's row.
- **Fix.** The prediction reads no mapping for a protocol without ports. The verdict no longer rests on it: the second row is judged again once its external endpoint is planned. `Transaction::plan_mapping` and the check for draining already avoided that key.
- **Test.** `Admission.APingWithIdentifierZeroLetsNoGreOrEspPassAnIsolationRule`.
- **Cost.** None of its own.
