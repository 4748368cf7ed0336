pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
add_layer(io ftnat_base PkgConfig::SODIUM)
pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET libpcap)
target_link_libraries(ftnat_io PRIVATE PkgConfig::PCAP)
