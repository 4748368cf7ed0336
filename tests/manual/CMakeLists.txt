find_program(PYTEST pytest-3 REQUIRED)

add_test(NAME Manual.references COMMAND ${PYTEST} -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(Manual.references PROPERTIES LABELS manual ENVIRONMENT PYTHONDONTWRITEBYTECODE=1)
