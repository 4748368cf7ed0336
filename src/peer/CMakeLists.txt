pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
add_layer(peer ftnat_group PkgConfig::SODIUM)
