add_layer_tests(fleet ftnat_fleet rapidcheck)
