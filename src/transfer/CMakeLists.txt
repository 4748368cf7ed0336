add_layer(transfer ftnat_replica)
