# A node that is a vhost-user server never started again

- **Found by** an independent tester (a model), area: the limits of DPDK's drivers (`virtio_server_node_never_restarts`). 0.5.0 has it.
- **Symptom.** With `net_virtio_user,server=1`, each start after a crash or a clean stop failed with "Address already in use", 16 of 16 times. So does `net_vhost` without `client=1`.
- **Cause.** The driver removes its socket file only when the device is closed, which ftnat never does.
- **Fix.** Before DPDK starts, the node removes such a file if it is a socket that nothing is bound to. It tests that with a datagram socket, which a running server does not see as a client.
- **Test.** `test_a_server_starts_again_after_a_crash`, which failed first for both drivers.
- **Cost.** None.
