add_layer_tests(nat ftnat_nat rapidcheck CPU_COUNT 1 COST 20)
