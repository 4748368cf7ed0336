add_layer(group ftnat_log)
