add_layer(attach ftnat_port)
