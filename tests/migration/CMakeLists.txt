add_layer_tests(migration ftnat_audit ftnat_storage)
target_compile_definitions(migration_tests PRIVATE FTNAT_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")

find_program(PYTEST pytest-3 REQUIRED)

add_dependencies(migration_tests ftnat promise_wire)  # Upgrade has the same label.
# Separate tests, since one would be the longest of the sanitizer's run.
foreach(version version1 version3 version4 "not version1 and not version3 and not version4")
  string(REGEX REPLACE "not .*" other_versions name Upgrade.${version})
  add_test(NAME ${name}
           COMMAND ${PYTEST} -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_upgrade.py -k ${version})
  set_tests_properties(${name} PROPERTIES TIMEOUT 900 LABELS migration PROCESSORS 4 COST 100 ENVIRONMENT
    "FTNAT=$<TARGET_FILE:ftnat>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/promise;PYTHONDONTWRITEBYTECODE=1")
endforeach()

add_test(NAME Upgrade.restarts COMMAND ${PYTEST} -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_restarts.py)
set_tests_properties(Upgrade.restarts PROPERTIES TIMEOUT 900 LABELS migration PROCESSORS 4 COST 100 ENVIRONMENT
  "FTNAT=$<TARGET_FILE:ftnat>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/promise;PYTHONDONTWRITEBYTECODE=1")
