# These tests link only the parts of src/nat that hold rows and indexes. If loading a state directory ever calls a
# rule of the NAT, they fail to link.
set(rule_sources
  "/(translate/[a-z_]+|connection|tcp_tracker|sweeper|port_transaction|recovery_quarantine|idle_reserver|block_reclaimer|firewall|policy_change)\\.cpp")
get_target_property(sources ftnat_nat SOURCES)
list(FILTER sources EXCLUDE REGEX ${rule_sources})
add_library(loader_without_rules STATIC ${sources} $<TARGET_OBJECTS:ftnat_recovery>)
# A unity object also holds functions that the loader never calls. The linker drops them with their references.
target_compile_options(loader_without_rules PRIVATE -ffunction-sections -fdata-sections)
target_link_options(loader_without_rules INTERFACE LINKER:--gc-sections)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
target_link_libraries(loader_without_rules PUBLIC ftnat_log nlohmann_json::nlohmann_json PkgConfig::SODIUM)

add_layer_tests(disk_format loader_without_rules)
target_compile_definitions(disk_format_tests PRIVATE FTNAT_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")

add_executable(write_disk_fixture write_disk_fixture.cpp)
target_include_directories(write_disk_fixture PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(write_disk_fixture PRIVATE ftnat_recovery)
