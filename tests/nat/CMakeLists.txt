add_layer_tests(nat ftnat_nat rapidcheck)
