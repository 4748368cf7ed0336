add_layer_tests(conformance ftnat_datapath ftnat_recovery CPU_COUNT 1 COST 20)
target_sources(conformance_tests PRIVATE burst_translator.cpp fixture.cpp tcp_model.cpp tcp_network.cpp)
