# A node that is a memif server on a socket file never started again

- **Found by** an independent tester (a model), area: the fixes of networks (`memif_server_node_never_restarts`).
- **Symptom.** With `role=server,socket-abstract=no`, each start after a crash or a clean stop failed.
- **Cause.** The socket file stays, as [with vhost-user](virtio-server-node-never-restarts.md), whose fix missed this driver.
- **Fix.** The same removal covers the file that `socket` names.
- **Test.** `test_a_server_starts_again_after_a_crash[memif]`, which failed first.
- **Cost.** None. The driver's default path is not covered.
