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
set(decide_route _ZN5ftnat3nat12decide_routeERNS0_8ExecutorERNS0_19IdentificationTableERKNS0_12RouteRequestENS_13StrongIntegerINS_14GroupTimeMsTagEmEEj)
target_link_options(simulation PUBLIC LINKER:--wrap=${decide_route})
target_compile_definitions(simulation PRIVATE "FTNAT_DECIDE_ROUTE_SYMBOL=\"${decide_route}\"")

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE simulation CLI11::CLI11)

add_layer_tests(simulation simulation CPU_COUNT 1 COST 20)
