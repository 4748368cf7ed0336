find_package(prometheus-cpp REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
add_layer(metrics ftnat_group nlohmann_json::nlohmann_json)
target_link_libraries(ftnat_metrics PRIVATE prometheus-cpp::core PkgConfig::HTTPLIB)
