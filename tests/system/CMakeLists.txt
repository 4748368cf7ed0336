# Each test_<name>.py is one CTest test, System.<name>, that runs real ftnat processes.
find_program(PYTEST pytest-3 REQUIRED)

# ftnat-bench, with the mutant that FTNAT_MUTATION names.
add_executable(ftnat_mutant)
target_link_libraries(ftnat_mutant PRIVATE ftnat_bench_cli ftnat_mutants)

# `ftnat bench` executes ftnat-bench, so `scripts/test PATTERN` must build it with this directory.
add_custom_target(system_programs ALL DEPENDS ftnat-bench)

file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
foreach(script ${scripts})
  string(REGEX REPLACE ".*/test_(.*)\\.py" "System.\\1" name ${script})
  string(REPLACE ".fleet" ".Fleet" name ${name})  # `scripts/test Fleet` runs it with the unit tests.
  add_test(NAME ${name} COMMAND ${PYTEST} -q -p no:cacheprovider ${script})
  set_tests_properties(${name} PROPERTIES TIMEOUT 1200 RUN_SERIAL TRUE ENVIRONMENT
    "FTNAT=$<TARGET_FILE:ftnat>;FTNAT_MUTANT=$<TARGET_FILE:ftnat_mutant>;PYTHONDONTWRITEBYTECODE=1")
endforeach()

# This one runs three groups at once. A group keeps a CPU busy, and its timeouts of 2 ms need one to spare.
set_tests_properties(System.faults PROPERTIES PROCESSORS 8 COST 100)
set_tests_properties(System.broken_builds System.group_failures PROPERTIES COST 60)
set_tests_properties(System.Fleet_changes PROPERTIES COST 70)
