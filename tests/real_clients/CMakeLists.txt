# scripts/test-real-clients runs these tests, not ctest, because they need root.
add_executable(pausing_node pausing_node.cpp)
target_include_directories(pausing_node PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(pausing_node PRIVATE ftnat_dpdk ftnat_node CLI11::CLI11)
