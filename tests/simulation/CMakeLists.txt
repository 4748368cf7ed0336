find_package(Boost REQUIRED COMPONENTS context)

# The sources that are not tests form a library.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")
add_library(simulation OBJECT ${sources})
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(simulation PUBLIC ftnat_mutants ftnat_node Boost::context)
# A lock suspends a fiber instead of the whole simulator: see task_runner.h.
foreach(function mutex_lock mutex_unlock rwlock_rdlock rwlock_wrlock rwlock_unlock)
  target_link_options(simulation PUBLIC LINKER:--wrap=pthread_${function})
endforeach()
target_link_options(simulation PUBLIC LINKER:--wrap=sched_yield)
target_link_options(simulation PUBLIC LINKER:--wrap=_ZN5ftnat23report_failed_assertionEPKcS1_i)
# See observed_records.cpp. `nm` shows a function's symbol after a change of its signature.
function(wrap_nat_function name symbol)
  target_link_options(simulation PUBLIC LINKER:--wrap=${symbol})
  target_compile_definitions(simulation PRIVATE "FTNAT_${name}_SYMBOL=\"${symbol}\"")
endfunction()
wrap_nat_function(APPLY_ROW_CHANGES _ZN5ftnat3nat17apply_row_changesERNS0_8NatStateERKNS0_10RowChangesENS_13StrongIntegerINS_13BatchIndexTagEmEEm)
wrap_nat_function(ENCODE_UPDATE _ZN5ftnat3nat20encode_update_recordERKNS_6packet9FlowInputENS_13StrongIntegerINS_14GroupTimeMsTagEmEEjRKNS0_10ConnectionESA_Ph)
wrap_nat_function(ENCODE_OPENING _ZN5ftnat3nat21encode_opening_recordERKNS_6packet9FlowInputENS_13StrongIntegerINS_14GroupTimeMsTagEmEERKNS0_14PlainInsertionEPh)
wrap_nat_function(ENCODE_EXPIRY _ZN5ftnat3nat20encode_expiry_recordENS_13StrongIntegerINS_14GroupTimeMsTagEmEERKNS0_12PlainRemovalEPh)

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE simulation CLI11::CLI11)

add_layer_tests(simulation simulation CPU_COUNT 1 COST 20)
