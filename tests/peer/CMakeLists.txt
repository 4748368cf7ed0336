add_layer_tests(peer ftnat_peer rapidcheck CPU_COUNT 4)

find_package(benchmark REQUIRED)
add_executable(network_benchmark network_benchmark.cpp)
target_include_directories(network_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(network_benchmark PRIVATE ftnat_port benchmark::benchmark_main)
