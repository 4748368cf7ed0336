add_layer_tests(port ftnat_mutants ftnat_port rapidcheck CPU_COUNT 4)
