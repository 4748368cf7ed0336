# Each test_<name>.py is one CTest test, System.<name>, that runs real ftnat processes.
find_program(PYTEST pytest-3 REQUIRED)

# ftnat-bench, with the mutant that FTNAT_MUTATION names.
add_executable(ftnat_mutant)
target_link_libraries(ftnat_mutant PRIVATE ftnat_bench_cli ftnat_mutants)
# It runs the gateway from its own directory.
file(CREATE_LINK ${PROJECT_BINARY_DIR}/ftnat ${CMAKE_CURRENT_BINARY_DIR}/ftnat SYMBOLIC)

# `ftnat bench` executes ftnat-bench, so `scripts/test PATTERN` must build it with this directory.
add_custom_target(system_programs ALL DEPENDS ftnat-bench ftnat-dpdk next_release)

file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
foreach(script ${scripts})
  string(REGEX REPLACE ".*/test_(.*)\\.py" "System.\\1" name ${script})
  string(REPLACE ".fleet" ".Fleet" name ${name})  # `scripts/test Fleet` runs it with the unit tests.
  add_test(NAME ${name} COMMAND ${PYTEST} -q -p no:cacheprovider ${script})
  # A group keeps a CPU busy, and its timeouts of 2 ms need one to spare.
  set_tests_properties(${name} PROPERTIES TIMEOUT 1200 LABELS system PROCESSORS 3 COST 300 ENVIRONMENT
    "FTNAT=$<TARGET_FILE:ftnat>;FTNAT_MUTANT=$<TARGET_FILE:ftnat_mutant>;PYTHONDONTWRITEBYTECODE=1")
endforeach()

set_tests_properties(System.faults PROPERTIES PROCESSORS 6 COST 500)  # It runs three groups at once.
set_tests_properties(System.real_time System.Fleet_changes System.Fleet_machines PROPERTIES COST 400)
