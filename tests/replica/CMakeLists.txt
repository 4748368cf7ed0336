add_layer_tests(replica ftnat_node)
