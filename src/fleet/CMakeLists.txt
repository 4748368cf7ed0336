pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
add_layer(fleet ftnat_config ftnat_io ftnat_node PkgConfig::HTTPLIB)
