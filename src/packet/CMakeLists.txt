add_layer(packet ftnat_base)
