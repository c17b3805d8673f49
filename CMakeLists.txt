cmake_minimum_required(VERSION 3.25)
project(lockstep VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Clang 19 reports a deprecation inside libstdc++ 12's std::stable_sort.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -Wno-deprecated-declarations)
# Scores must be identical on every instruction set, so the compiler may not fuse operations.
add_compile_options(-ffp-contract=off)

set(LOCKSTEP_SANITIZERS "" CACHE STRING "The value of -fsanitize=; empty for none")
if(LOCKSTEP_SANITIZERS)
  add_compile_options(-fsanitize=${LOCKSTEP_SANITIZERS} -fno-sanitize-recover=all -Wthread-safety)
  add_link_options(-fsanitize=${LOCKSTEP_SANITIZERS})
endif()

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/module.cmake)

add_subdirectory(proto)
file(GLOB_RECURSE module_lists CONFIGURE_DEPENDS src/CMakeLists.txt)
if(NOT LOCKSTEP_SANITIZERS)
  file(GLOB_RECURSE experiment_lists CONFIGURE_DEPENDS experiments/CMakeLists.txt)
  list(PREPEND module_lists ${experiment_lists})
endif()
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()
