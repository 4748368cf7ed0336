add_layer_tests(fleet ftnat_fleet rapidcheck)
target_sources(fleet_tests PRIVATE address_model.cpp group_model.cpp memory_etcd.cpp simulated_fleet.cpp)
target_compile_definitions(fleet_tests PRIVATE FTNAT_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")
