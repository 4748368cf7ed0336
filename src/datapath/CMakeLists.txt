add_layer(datapath ftnat_attach ftnat_config ftnat_nat)

# Only Highway's headers are used. They include packet_group.cpp once for each instruction set.
find_path(HIGHWAY_INCLUDE_DIRECTORY hwy/highway.h REQUIRED)
target_include_directories(ftnat_datapath SYSTEM PRIVATE ${HIGHWAY_INCLUDE_DIRECTORY})
set_source_files_properties(packet_group.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON COMPILE_OPTIONS -Wno-psabi)
