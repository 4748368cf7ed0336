find_program(PYTEST pytest-3 REQUIRED)

add_executable(promise_wire wire.cpp)
target_link_libraries(promise_wire PRIVATE ftnat_port)

# ftnat with the mutants, to show that the check notices one (README.md).
add_executable(promise_mutant)
target_link_libraries(promise_mutant PRIVATE ftnat_cli ftnat_mutants)

add_test(NAME Promises COMMAND ${PYTEST} -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_promises.py)
set_tests_properties(Promises PROPERTIES TIMEOUT 900 LABELS system PROCESSORS 4 COST 300 ENVIRONMENT
  "FTNAT=$<TARGET_FILE:ftnat>;PROMISE_WIRE=$<TARGET_FILE:promise_wire>;PYTHONDONTWRITEBYTECODE=1")
