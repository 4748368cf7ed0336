add_layer(recovery ftnat_nat)
