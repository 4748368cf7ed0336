pkg_check_modules(GNUTLS REQUIRED IMPORTED_TARGET gnutls>=3.7)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
add_layer(peer ftnat_group PkgConfig::GNUTLS PkgConfig::SODIUM)
set_source_files_properties(segment_counts.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
