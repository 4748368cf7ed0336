file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(ftnat_cli OBJECT ${sources})
target_link_libraries(ftnat_cli PUBLIC ftnat_bench ftnat_fleet ftnat_node CLI11::CLI11)

add_executable(ftnat)
target_link_libraries(ftnat PRIVATE ftnat_cli)
set_target_properties(ftnat PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
