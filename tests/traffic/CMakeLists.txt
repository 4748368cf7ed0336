add_layer_tests(traffic ftnat_mutants ftnat_traffic CPU_COUNT 4 COST 5)
target_sources(traffic_tests PRIVATE lockstep_clock.cpp mock_nat.cpp)
target_link_options(traffic_tests PRIVATE LINKER:--wrap=clock_gettime)

add_executable(generator_benchmark EXCLUDE_FROM_ALL generator_benchmark.cpp)
target_link_libraries(generator_benchmark PRIVATE ftnat_traffic CLI11::CLI11)
