pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET libpcap)
add_layer(port ftnat_peer)
target_link_libraries(ftnat_port PRIVATE PkgConfig::PCAP)
include(xdp/bpf.cmake)
