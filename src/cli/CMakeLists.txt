add_library(ftnat_command_line STATIC command_line.cpp)
target_link_libraries(ftnat_command_line PUBLIC ftnat_base CLI11::CLI11)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/command_line.cpp$")
# An object library, so that tests can link the program with a mutant.
add_library(ftnat_cli OBJECT ${sources})
target_link_libraries(ftnat_cli PUBLIC ftnat_command_line ftnat_fleet ftnat_node)

add_executable(ftnat)
target_link_libraries(ftnat PRIVATE ftnat_cli)
set_target_properties(ftnat PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(ftnat-dpdk dpdk/install_port.cpp)
target_link_libraries(ftnat-dpdk PRIVATE ftnat_cli ftnat_dpdk)
set_target_properties(ftnat-dpdk PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
