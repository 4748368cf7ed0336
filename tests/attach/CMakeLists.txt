add_layer_tests(attach ftnat_node)
