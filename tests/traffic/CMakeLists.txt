add_layer_tests(traffic ftnat_traffic)
target_sources(traffic_tests PRIVATE mock_nat.cpp)
