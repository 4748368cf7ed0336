# DPDK's ring driver lets a test be the wire.
add_layer_tests(dpdk ftnat_dpdk ftnat_bench_dpdk ftnat_traffic rte_net_ring CPU_COUNT 1)
