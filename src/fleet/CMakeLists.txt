find_package(OpenSSL REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
add_layer(fleet ftnat_admin ftnat_config ftnat_gateway PkgConfig::HTTPLIB)
target_link_libraries(ftnat_fleet PRIVATE OpenSSL::SSL)
