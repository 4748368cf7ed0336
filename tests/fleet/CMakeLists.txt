add_layer_tests(fleet ftnat_fleet rapidcheck)
target_sources(fleet_tests PRIVATE address_model.cpp)
