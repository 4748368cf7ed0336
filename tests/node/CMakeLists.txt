add_layer_tests(node ftnat_node)
