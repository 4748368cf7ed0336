# ftnat_mutants: patched copies of the source files that the mutants edit (README.md). Its objects are linked into
# the executable itself, so the linker takes none of the originals from the libraries.
find_package(Python3 3.11 REQUIRED)
find_program(PYTEST pytest-3 REQUIRED)

file(GLOB mutant_files CONFIGURE_DEPENDS *.toml)
foreach(mutant_file ${mutant_files})
  cmake_path(GET mutant_file STEM name)
  string(APPEND mutant_names "\"${name}\",")
endforeach()

add_library(mutant_objects OBJECT mutant_switch.cpp)
set_source_files_properties(mutant_switch.cpp PROPERTIES COMPILE_DEFINITIONS "FTNAT_MUTANT_NAMES=${mutant_names}")
target_include_directories(mutant_objects PUBLIC ${PROJECT_SOURCE_DIR})
foreach(file ${FTNAT_MUTATED_FILES})
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/${file})
  add_custom_command(OUTPUT ${copy}
    COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/apply_mutants.py ${file} ${copy}
    DEPENDS apply_mutants.py ${mutant_files} ${PROJECT_SOURCE_DIR}/${file} VERBATIM)
  target_sources(mutant_objects PRIVATE ${copy})
  string(REGEX REPLACE "^src/([^/]+)/.*" "ftnat_\\1" library ${file})
  target_link_libraries(mutant_objects PUBLIC ${library})
endforeach()

add_library(ftnat_mutants INTERFACE)
target_link_libraries(ftnat_mutants INTERFACE mutant_objects)
target_sources(ftnat_mutants INTERFACE $<TARGET_OBJECTS:mutant_objects>)

add_test(NAME Mutants.apply COMMAND ${PYTEST} -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(Mutants.apply PROPERTIES LABELS mutants ENVIRONMENT PYTHONDONTWRITEBYTECODE=1)
