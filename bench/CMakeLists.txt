pkg_check_modules(SECCOMP REQUIRED IMPORTED_TARGET libseccomp)
find_library(CSV_LIBRARY csv REQUIRED)

# A library of its own, so that only these files get DPDK's compiler options.
file(GLOB dpdk_sources CONFIGURE_DEPENDS dpdk/*.cpp)
add_library(ftnat_bench_dpdk STATIC ${dpdk_sources})
target_include_directories(ftnat_bench_dpdk PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(ftnat_bench_dpdk PUBLIC ftnat_config PRIVATE ftnat_dpdk)

# traffic/ is a library of its own, so that it cannot link the NAT that it judges.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/bench/(traffic|cli|dpdk)/[^/]*$")
add_library(ftnat_bench STATIC ${sources})
target_include_directories(ftnat_bench PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(ftnat_bench PUBLIC ftnat_traffic ftnat_fleet ftnat_node ftnat_config ftnat_port
                      PRIVATE ftnat_bench_dpdk PkgConfig::SECCOMP ${CSV_LIBRARY})

# An object library, so that tests can link the program with a defect.
file(GLOB cli_sources CONFIGURE_DEPENDS cli/*.cpp)
add_library(ftnat_bench_cli OBJECT ${cli_sources})
target_link_libraries(ftnat_bench_cli PUBLIC ftnat_bench ftnat_command_line)

add_executable(ftnat-bench)
target_link_libraries(ftnat-bench PRIVATE ftnat_bench_cli)
set_target_properties(ftnat-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
