add_layer(admin ftnat_nat)
