add_layer(log ftnat_base)
