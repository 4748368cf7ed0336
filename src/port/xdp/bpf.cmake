find_program(BPF_COMPILER clang REQUIRED)

# Compiles the BPF program <directory>/<name>.bpf.c for FTNAT_EMBED_BPF_OBJECT(<name>) in <directory>/<cpp_file>.
function(embed_bpf_object directory name cpp_file)
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/${directory}/${name}.bpf.c)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  # -g: the map definitions are read from the debug information.
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.
            -I${PROJECT_SOURCE_DIR}/src -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${source} -o ${object}
    DEPENDS ${source} ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/wire_format.h
            ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/steering.h)
  set_source_files_properties(${directory}/${cpp_file} PROPERTIES
    OBJECT_DEPENDS ${object} COMPILE_DEFINITIONS FTNAT_BPF_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
endfunction()
