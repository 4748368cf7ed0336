add_layer_tests(base ftnat_base nlohmann_json::nlohmann_json)
