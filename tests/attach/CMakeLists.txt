add_layer_tests(attach ftnat_node CPU_COUNT 4)
