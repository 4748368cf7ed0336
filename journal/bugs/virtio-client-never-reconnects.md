# A virtio-user client stayed without a link after its switch's restart

- **Found by** an independent tester (a model), area: the limits of DPDK's drivers (`virtio_client_never_reconnects`). 0.5.0 has it.
- **Symptom.** The traffic moved, but the group stayed degraded until somebody restarted the node.
- **Cause.** The driver connects only at its start, and `DeviceSet::check_connections` ended the process only for memif.
- **Fix.** It does so for a `net_virtio_user` without `server=1` whose `path` is a socket. The service manager then starts the node again.
- **Test.** `test_a_client_ends_with_its_switch_so_that_a_restart_connects_again`, which failed first.
- **Cost.** Such a node is no replica while its switch is down. With `server=1` it stays one.
