add_layer(attach ftnat_port)
embed_bpf_object(segment switch_filter switch_filter.cpp)
