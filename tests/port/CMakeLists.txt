add_layer_tests(port ftnat_port rapidcheck CPU_COUNT 4)
