# scripts/test-real-clients runs these tests, not ctest, because they need root.
add_executable(pausing_node pausing_node.cpp)
target_link_libraries(pausing_node PRIVATE ftnat_node CLI11::CLI11)
