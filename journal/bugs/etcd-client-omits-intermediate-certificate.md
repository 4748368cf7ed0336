# The etcd client omitted its intermediate certificate

- **Found by** an independent tester (a model), area: specs. Script: `open-specs/etcd_client_omits_intermediate_certificate`.
- **Symptom.** With a chain in `etcd_certificate_file`, every command reported etcd as unavailable.
- **Cause.** cpp-httplib loads only the first certificate of the file.
- **Fix.** `EtcdClient` loads the whole chain into the client's TLS context.
- **Test.** `test_a_client_certificate_may_come_from_an_intermediate_authority` in `tests/system/test_fleet_machines.py`.
- **Cost.** None.
