add_layer_tests(io ftnat_io rapidcheck)
