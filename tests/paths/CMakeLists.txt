add_layer_tests(paths ftnat_attach CPU_COUNT 1)
target_sources(paths_tests PRIVATE simulated_segment.cpp simulated_switch.cpp)
