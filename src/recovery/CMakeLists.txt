add_layer(recovery ftnat_nat)
target_compile_options(ftnat_recovery PRIVATE -ffunction-sections -fdata-sections)  # For tests/disk_format.
