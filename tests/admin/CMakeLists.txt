add_layer_tests(admin ftnat_admin)
