pkg_check_modules(DPDK REQUIRED IMPORTED_TARGET libdpdk)
add_layer(dpdk ftnat_port PkgConfig::DPDK)
