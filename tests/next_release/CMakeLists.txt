# ftnat-next and ftnat-bench-next: see README.md. They add no compilation to that of the mutants.
add_library(next_release_switch OBJECT enable_next_release.cpp)
add_executable(ftnat-next)
target_link_libraries(ftnat-next PRIVATE ftnat_cli ftnat_mutants next_release_switch)
add_executable(ftnat-bench-next)
target_link_libraries(ftnat-bench-next PRIVATE ftnat_bench_cli ftnat_mutants next_release_switch)
add_custom_target(next_release DEPENDS ftnat-next ftnat-bench-next)
