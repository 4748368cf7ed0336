# Each test_<name>.py is one CTest test, System.<name>, that runs real ftnat processes.
find_program(PYTEST pytest-3 REQUIRED)

add_executable(ftnat_mutant mutant.cpp)
target_link_libraries(ftnat_mutant PRIVATE ftnat_bench_cli)
# Routes calls of the function with this mangled name to mutant.cpp.
function(wrap_in_mutant macro symbol)
  target_compile_definitions(ftnat_mutant PRIVATE ${macro}="${symbol}")
  target_link_options(ftnat_mutant PRIVATE LINKER:--wrap=${symbol})
endfunction()
wrap_in_mutant(RUN_NODE_SYMBOL _ZN5ftnat4node8run_nodeERKNS_6config6ConfigEjRKNS0_11NodeOptionsE)
wrap_in_mutant(FOLD_COUNTERS_SYMBOL
  _ZN5ftnat8recovery13fold_countersERNS_3nat12CounterTableESt4spanIKNS_3log9BatchViewELm18446744073709551615EE)
wrap_in_mutant(REPLAY_SYMBOL
  _ZN5ftnat8recovery8Replayer6replayESt4spanIKNS_3log9BatchViewELm18446744073709551615EERKNS0_13ReplayOptionsE)

file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
foreach(script ${scripts})
  string(REGEX REPLACE ".*/test_(.*)\\.py" "System.\\1" name ${script})
  string(REPLACE ".fleet" ".Fleet" name ${name})  # `scripts/test Fleet` runs it with the unit tests.
  add_test(NAME ${name} COMMAND ${PYTEST} -q -p no:cacheprovider ${script})
  set_tests_properties(${name} PROPERTIES TIMEOUT 600 RUN_SERIAL TRUE ENVIRONMENT
    "FTNAT=$<TARGET_FILE:ftnat>;FTNAT_MUTANT=$<TARGET_FILE:ftnat_mutant>;PYTHONDONTWRITEBYTECODE=1")
endforeach()
