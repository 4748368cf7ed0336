find_package(GTest REQUIRED)
include(GoogleTest)

# Defines the executable <name>_tests from the *_test.cpp files of one directory and the libraries that it links.
function(add_layer_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_tests PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 300 LABELS ${name})
endfunction()

file(GLOB test_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(test_list ${test_lists})
  cmake_path(GET test_list PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
