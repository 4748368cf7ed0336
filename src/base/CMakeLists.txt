add_layer(base fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json PkgConfig::XXHASH Threads::Threads)
pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET libsystemd)
target_link_libraries(ftnat_base PRIVATE PkgConfig::SYSTEMD)
target_include_directories(ftnat_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(ftnat_base PUBLIC FTNAT_VERSION="${PROJECT_VERSION}")
# The simulator intercepts report_failed_assertion with the linker's --wrap, which sees only calls between objects.
set_source_files_properties(errors.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
