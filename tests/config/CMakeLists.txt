add_layer_tests(config ftnat_config)
