add_layer_tests(conformance ftnat_recovery)
target_sources(conformance_tests PRIVATE fixture.cpp tcp_model.cpp)
