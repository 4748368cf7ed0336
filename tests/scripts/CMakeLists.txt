find_program(PYTEST pytest-3 REQUIRED)

add_test(NAME Scripts COMMAND ${PYTEST} -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(Scripts PROPERTIES COST 50 ENVIRONMENT PYTHONDONTWRITEBYTECODE=1)
