# The API refused the clients of an intermediate authority

- **Found by** a model, area: audit and specs. Script: `open-audit/api_refuses_intermediate_authority`.
- **Symptom.** With only that authority in `client_ca_file` nobody was admitted, and with its root, every certificate of the root.
- **Cause.** By default OpenSSL trusts only a chain that ends in a self-signed certificate.
- **Fix.** `X509_V_FLAG_PARTIAL_CHAIN`.
- **Test.** `OperationsApi.AdmitsTheClientsOfAnIntermediateAuthorityAndNotThoseOfItsRoot`.
- **Cost.** None.
