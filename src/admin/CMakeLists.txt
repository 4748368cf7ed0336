add_layer(admin ftnat_metrics ftnat_primary)
