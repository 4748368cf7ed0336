# The sources that are not tests form a library.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")
add_library(simulation OBJECT ${sources})
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(simulation PUBLIC ftnat_mutants ftnat_group ftnat_recovery)

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE simulation CLI11::CLI11)

add_layer_tests(simulation simulation)
