# A deleted route stayed in use

`test_a_node_announces_routes_only_while_it_can_forward` failed once on a busy host with Linux 7.3. BIRD had flushed a node's inside table, but the node kept its routes and stayed `protected` for 120 s.

The presumed cause is from memory of the kernel's source, and was not traced: `fib_table_delete` sends its notification before it unlinks the route, and newer kernels dump routes without the RTNL lock.
A reader that the notification wakes can so still see the route, and no further event follows.

The node now reads the table once more a second after its last event. Taking the RTNL lock before each dump would be exact, but would depend on which requests a kernel still locks.
The test deletes a route without an event, which is how that race looks to the reader.
