add_layer(gateway ftnat_config ftnat_port)
