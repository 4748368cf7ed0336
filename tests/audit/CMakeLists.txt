add_layer_tests(audit ftnat_audit ftnat_mutants)
target_compile_definitions(audit_tests PRIVATE FTNAT_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")

add_executable(audit_benchmark audit_benchmark.cpp)
target_include_directories(audit_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(audit_benchmark PRIVATE ftnat_audit)
