# A memif server on a socket file never starts again (open)

- **Found by** an independent tester (a model), area: the fixes of networks. Script: `memif_server_node_never_restarts`, which is not in the repository.
- **Symptom.** With `role=server` and `socket-abstract=no`, each later start fails with "Address already in use". 0.5.0 has it too.
- **Cause,** from reading. [The removal of stale sockets](virtio-server-node-never-restarts.md) knows only virtio-user and vhost.
- **Fix.** None was tried. The tester suggests: add `net_memif`.
- **Test.** None.
