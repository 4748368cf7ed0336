add_library(ftnat_command_line STATIC command_line.cpp)
target_link_libraries(ftnat_command_line PUBLIC ftnat_base CLI11::CLI11)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/command_line.cpp$")
add_executable(ftnat ${sources})
target_link_libraries(ftnat PRIVATE ftnat_command_line ftnat_fleet ftnat_node)
set_target_properties(ftnat PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
