# The scripts compile these programs themselves. This target gives the lint their compile commands.
file(GLOB sources CONFIGURE_DEPENDS harness/*.cpp)
add_library(known_bug_programs OBJECT EXCLUDE_FROM_ALL ${sources})
set_source_files_properties(${sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
