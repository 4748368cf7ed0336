add_layer(traffic ftnat_port)
target_include_directories(ftnat_traffic PUBLIC ${PROJECT_SOURCE_DIR})
