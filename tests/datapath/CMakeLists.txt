add_layer_tests(datapath ftnat_datapath ftnat_recovery)

find_package(benchmark REQUIRED)
foreach(name packet_path_benchmark connection_benchmark)
  add_executable(${name} ${name}.cpp)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE ftnat_datapath ftnat_recovery benchmark::benchmark_main)
endforeach()

if(NOT FTNAT_SANITIZER)
  find_program(PYTEST pytest-3 REQUIRED)
  add_executable(instruction_load instruction_load.cpp)
  target_include_directories(instruction_load PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(instruction_load PRIVATE ftnat_datapath ftnat_recovery)
  add_test(NAME Instructions COMMAND ${PYTEST} -qs -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_instructions.py)
  set_tests_properties(Instructions PROPERTIES TIMEOUT 900 COST 50 ENVIRONMENT
    "INSTRUCTION_LOAD=$<TARGET_FILE:instruction_load>;PYTHONDONTWRITEBYTECODE=1")
endif()
