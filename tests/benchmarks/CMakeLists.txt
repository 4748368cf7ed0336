# Microbenchmarks. They are not tests and not built by default: `ninja -C build/release microbenchmarks`.
find_package(benchmark REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *_benchmark.cpp)
add_executable(microbenchmarks EXCLUDE_FROM_ALL ${sources})
target_include_directories(microbenchmarks PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(microbenchmarks PRIVATE ftnat_nat benchmark::benchmark_main)

# Delays the packets of a command, such as the bench: `ninja -C build/release delay_relay`.
add_executable(delay_relay EXCLUDE_FROM_ALL delay_relay.cpp)
target_link_libraries(delay_relay PRIVATE ftnat_base)
