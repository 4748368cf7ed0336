find_package(GTest REQUIRED)
include(GoogleTest)

# add_layer_tests(<name> <library>... [CPU_COUNT <count>] [COST <cost>])
# Defines the executable <name>_tests from the *_test.cpp files of one directory. CTest counts each of its tests as
# CPU_COUNT jobs (default: 2), and starts those with the highest COST first.
function(add_layer_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "CPU_COUNT;COST" "")
  if(NOT argument_CPU_COUNT)
    set(argument_CPU_COUNT 2)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_tests PRIVATE ${argument_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
                       PROPERTIES TIMEOUT 900 LABELS ${name} PROCESSORS ${argument_CPU_COUNT} COST 0${argument_COST})
endfunction()

file(GLOB test_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(test_list ${test_lists})
  cmake_path(GET test_list PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
