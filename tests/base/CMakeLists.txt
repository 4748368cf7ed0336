add_layer_tests(base ftnat_base)
