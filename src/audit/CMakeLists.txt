pkg_check_modules(FIXBUF REQUIRED IMPORTED_TARGET libfixbuf)
add_layer(audit ftnat_config nlohmann_json::nlohmann_json)
target_link_libraries(ftnat_audit PRIVATE PkgConfig::FIXBUF)
