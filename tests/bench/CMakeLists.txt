add_layer_tests(bench ftnat_bench)
target_compile_definitions(bench_tests PRIVATE WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/workloads")
