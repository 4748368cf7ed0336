add_layer_tests(datapath ftnat_datapath ftnat_recovery)

find_package(benchmark REQUIRED)
foreach(name packet_path_benchmark connection_benchmark)
  add_executable(${name} ${name}.cpp)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE ftnat_datapath ftnat_recovery benchmark::benchmark_main)
endforeach()
