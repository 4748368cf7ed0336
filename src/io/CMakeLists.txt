pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
add_layer(io ftnat_base PkgConfig::SODIUM)
