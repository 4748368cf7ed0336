# Compiles the BPF programs that bpf_program.cpp embeds, and links libxdp and libbpf into ftnat_port.
pkg_check_modules(XDP REQUIRED IMPORTED_TARGET libxdp libbpf)
find_program(BPF_COMPILER clang REQUIRED)
foreach(name steering switch_filter)
  set(source ${CMAKE_CURRENT_LIST_DIR}/${name}.bpf.c)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  # -g: the map definitions are read from the debug information.
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.
            -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${source} -o ${object}
    DEPENDS ${source} ${CMAKE_CURRENT_LIST_DIR}/wire_format.h)
  list(APPEND bpf_objects ${object})
endforeach()
set_source_files_properties(${CMAKE_CURRENT_LIST_DIR}/bpf_program.cpp PROPERTIES
  OBJECT_DEPENDS "${bpf_objects}" COMPILE_DEFINITIONS FTNAT_BPF_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
target_link_libraries(ftnat_port PUBLIC PkgConfig::XDP)
