add_layer_tests(packet ftnat_packet)
