add_layer_tests(recovery ftnat_mutants ftnat_recovery CPU_COUNT 1 COST 30)
