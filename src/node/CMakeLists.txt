add_layer(node ftnat_base ftnat_io ftnat_config nlohmann_json::nlohmann_json)
