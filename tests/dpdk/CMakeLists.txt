# DPDK's ring driver lets a test be the wire.
add_layer_tests(dpdk ftnat_dpdk ftnat_bench_dpdk ftnat_traffic rte_net_ring CPU_COUNT 1)
# nic_driver_test.cpp makes it behave as the drivers of NICs do.
foreach(function rte_eth_dev_configure rte_eth_dev_info_get rte_eth_dev_rss_reta_update rte_eth_dev_start
                 rte_eth_rx_queue_setup rte_flow_create)
  target_link_options(dpdk_tests PRIVATE LINKER:--wrap=${function})
endforeach()
