add_layer(datapath ftnat_attach ftnat_config ftnat_nat)
