pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET libpcap)
add_layer(port ftnat_packet ftnat_peer)
target_link_libraries(ftnat_port PRIVATE PkgConfig::PCAP)
include(xdp/bpf.cmake)
embed_bpf_object(xdp steering xdp_devices.cpp)
pkg_check_modules(XDP REQUIRED IMPORTED_TARGET libxdp libbpf libnl-route-3.0)
target_link_libraries(ftnat_port PUBLIC PkgConfig::XDP)

# Clang calls the library for an atomic value that is aligned to less than its size.
target_link_libraries(ftnat_port PUBLIC $<$<CXX_COMPILER_ID:Clang>:atomic>)
