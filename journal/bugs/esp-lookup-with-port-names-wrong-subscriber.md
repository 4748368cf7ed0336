# A lookup of ESP with a port named the wrong subscriber

- **Found by** an independent tester (a model), area: audit. Script: `open-audit/esp_lookup_with_port_names_wrong_subscriber`.
- **Symptom.** `lookup ADDRESS:PORT --protocol esp` named the holder of that port's block, or nobody, with certainty.
- **Cause.** The parser accepted a port for a protocol that has none.
- **Fix.** `check_protocol_port` refuses it, also in both endpoints of `--remote`.
- **Test.** `AuditCertainty.AProtocolWithoutPortsIsRefusedWithOne`.
- **Cost.** Such a command now exits with 2.
