cmake_minimum_required(VERSION 3.25)
project(ftnat VERSION 0.5.1 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

option(FTNAT_BUILD_TESTS "Build the tests" OFF)
set(FTNAT_SANITIZER "" CACHE STRING "Value of -fsanitize=, such as thread or address,undefined")

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
# The packet path uses & on booleans on purpose, to avoid branches.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-bitwise-instead-of-logical>)
if(FTNAT_SANITIZER)
  add_compile_options(-fsanitize=${FTNAT_SANITIZER} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${FTNAT_SANITIZER})
endif()

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)

include(cmake/unity.cmake)
list_mutated_files(FTNAT_MUTATED_FILES)

# Defines the library ftnat_<name> from the sources of one directory and the libraries that it links.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(ftnat_${name} STATIC ${sources})
  target_link_libraries(ftnat_${name} PUBLIC ${ARGN})
endfunction()

# Includes point only toward the front of this list.
set(FTNAT_LAYERS base packet log nat recovery group peer port dpdk attach config audit metrics datapath replica
                 transfer storage primary admin api gateway node fleet)
foreach(layer ${FTNAT_LAYERS})
  add_subdirectory(src/${layer})
endforeach()
add_subdirectory(src/cli)
add_subdirectory(bench/traffic)
add_subdirectory(bench)

include(cmake/install.cmake)

if(FTNAT_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

list_compiled_targets(targets ${PROJECT_SOURCE_DIR})
foreach(target ${targets})
  enable_unity_build(${target} "${FTNAT_MUTATED_FILES}")
endforeach()
