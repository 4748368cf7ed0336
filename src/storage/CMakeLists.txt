add_layer(storage ftnat_transfer)
