add_layer_tests(log ftnat_log)
