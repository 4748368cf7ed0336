# Tests of the operator's commands on real node processes.
add_layer_tests(operations ftnat_node ftnat_fleet CPU_COUNT 4 COST 10)
add_dependencies(operations_tests ftnat)
target_compile_definitions(operations_tests PRIVATE FTNAT_PROGRAM="$<TARGET_FILE:ftnat>"
                                                    FTNAT_ALERTS_FILE="${PROJECT_SOURCE_DIR}/packaging/alerts.yml"
                                                    FTNAT_DASHBOARD_FILE="${PROJECT_SOURCE_DIR}/packaging/dashboard.json")
if(FTNAT_SANITIZER STREQUAL thread)
  target_compile_definitions(operations_tests PRIVATE FTNAT_HAS_TSAN)
endif()
target_sources(operations_tests PRIVATE running_group.cpp)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/test_properties.cmake)

add_executable(skewed_node skewed_node.cpp)
target_include_directories(skewed_node PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(skewed_node PRIVATE ftnat_node)
add_dependencies(operations_tests skewed_node)
target_compile_definitions(operations_tests PRIVATE FTNAT_SKEWED_NODE="$<TARGET_FILE:skewed_node>")

add_executable(bulkless_node bulkless_node.cpp)
target_include_directories(bulkless_node PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(bulkless_node PRIVATE ftnat_node)
add_dependencies(operations_tests bulkless_node)
target_compile_definitions(operations_tests PRIVATE FTNAT_BULKLESS_NODE="$<TARGET_FILE:bulkless_node>")

add_dependencies(operations_tests promise_mutant)
target_compile_definitions(operations_tests PRIVATE FTNAT_MUTANT_NODE="$<TARGET_FILE:promise_mutant>")

add_executable(delaying_node delaying_node.cpp)
target_include_directories(delaying_node PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(delaying_node PRIVATE ftnat_node)
add_dependencies(operations_tests delaying_node)
target_compile_definitions(operations_tests PRIVATE FTNAT_DELAYING_NODE="$<TARGET_FILE:delaying_node>")

# Not a test, and not built by default.
add_executable(reload_benchmark EXCLUDE_FROM_ALL reload_benchmark.cpp running_group.cpp)
add_dependencies(reload_benchmark ftnat)
target_include_directories(reload_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_definitions(reload_benchmark PRIVATE FTNAT_PROGRAM="$<TARGET_FILE:ftnat>")
target_link_libraries(reload_benchmark PRIVATE ftnat_node GTest::gmock GTest::gtest_main)

add_dependencies(operations_tests ftnat-next)
target_compile_definitions(operations_tests PRIVATE FTNAT_NEXT_PROGRAM="$<TARGET_FILE:ftnat-next>")
