find_package(tomlplusplus REQUIRED)
add_layer(config ftnat_attach ftnat_nat tomlplusplus::tomlplusplus)
