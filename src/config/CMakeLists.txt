find_package(tomlplusplus REQUIRED)
add_layer(config ftnat_base tomlplusplus::tomlplusplus)
