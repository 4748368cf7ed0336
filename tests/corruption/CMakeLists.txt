add_layer_tests(corruption ftnat_primary)
target_compile_definitions(corruption_tests PRIVATE FTNAT_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")
