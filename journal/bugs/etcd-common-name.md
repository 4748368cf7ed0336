# etcd refused a client certificate with a common name

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** With `auth enable`, every request got HTTP 400.
- **Cause.** etcd's JSON gateway refuses such a certificate. Only its gRPC interface accepts one.
- **Fix.** The error and the manual name the cause and the remedy. The limit is etcd's, and stays.
- **Test.** `test_a_refused_common_name_is_named`, and the tester's script against etcd.
- **Cost.** None.
