add_layer_tests(io ftnat_io rapidcheck)

find_package(benchmark REQUIRED)
add_executable(network_benchmark network_benchmark.cpp)
target_include_directories(network_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(network_benchmark PRIVATE ftnat_io benchmark::benchmark_main)
