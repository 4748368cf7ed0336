add_layer_tests(port ftnat_port rapidcheck)
