find_package(tomlplusplus REQUIRED)
add_layer(config ftnat_nat ftnat_port tomlplusplus::tomlplusplus)
