add_layer_tests(group ftnat_group)
