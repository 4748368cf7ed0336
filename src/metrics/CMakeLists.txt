find_package(prometheus-cpp REQUIRED)
find_package(Boost 1.74 REQUIRED)
add_layer(metrics ftnat_group nlohmann_json::nlohmann_json)
target_link_libraries(ftnat_metrics PRIVATE prometheus-cpp::core Boost::headers)
# Boost.Beast compiles slowly, and this file does not depend on the status.
set_source_files_properties(http_server.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
