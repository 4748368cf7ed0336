find_package(cereal REQUIRED)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
add_layer(nat ftnat_log ftnat_packet nlohmann_json::nlohmann_json PkgConfig::SODIUM)
target_link_libraries(ftnat_nat PRIVATE cereal::cereal)
