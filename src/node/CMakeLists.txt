add_layer(node ftnat_api ftnat_gateway ftnat_metrics ftnat_primary)
