add_layer(datapath ftnat_config ftnat_nat ftnat_port)
