# lockstep_use_precompiled_headers(<target> <product|fuzzed|test|cli>)
#
# Compiles <target> with the library headers that most files include. The lint preset disables them,
# so clang-tidy finds a missing #include.
function(lockstep_use_precompiled_headers target kind)
  if(NOT CMAKE_DISABLE_PRECOMPILE_HEADERS)
    target_precompile_headers(${target} REUSE_FROM lockstep_${kind}_headers)
    target_compile_options(${target} PRIVATE ${lockstep_${kind}_options})
    add_dependencies(${target} lockstep_${kind}_checksum)
  endif()
endfunction()

if(CMAKE_DISABLE_PRECOMPILE_HEADERS)
  return()
endif()

# Clang requires these to be equal in a precompiled header and its users, and some targets set them.
add_compile_options(-pthread -fno-math-errno)
# CMake's default also includes the header's text, by an absolute path that ccache would hash.
set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -Xclang -include-pch -Xclang <PCH_FILE>)

set(product_headers
    <algorithm> <atomic> <bit> <chrono> <cmath> <deque> <filesystem> <functional> <future> <map>
    <memory> <numeric> <optional> <random> <ranges> <set> <span> <stop_token> <string> <thread>
    <variant> <vector> <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
    <absl/random/random.h> <absl/status/statusor.h> <absl/synchronization/mutex.h> <fmt/ranges.h>
    <google/protobuf/generated_message_reflection.h> <google/protobuf/map_field_inl.h>
    <google/protobuf/message.h> <spdlog/spdlog.h>)
set(cli_headers ${product_headers} <CLI/CLI.hpp> <grpcpp/grpcpp.h> <nlohmann/json.hpp>)
set(test_headers ${product_headers} <gmock/gmock.h>)
set(kinds product test cli)
if(LOCKSTEP_SANITIZERS MATCHES "address")
  list(APPEND kinds fuzzed)
  set(fuzzed_headers ${product_headers})
  set(lockstep_fuzzed_options -fsanitize=fuzzer-no-link)
endif()

file(CONFIGURE OUTPUT empty.cc CONTENT "")
foreach(kind IN LISTS kinds)
  add_library(lockstep_${kind}_headers OBJECT ${PROJECT_BINARY_DIR}/empty.cc)
  target_link_libraries(lockstep_${kind}_headers PRIVATE spdlog::spdlog)
  target_compile_options(lockstep_${kind}_headers PRIVATE ${lockstep_${kind}_options})
  target_precompile_headers(lockstep_${kind}_headers PRIVATE ${${kind}_headers})

  # A precompiled header contains absolute paths, so it is never cached. ccache identifies it by the
  # preprocessed text in the .sum file, which is equal in all checkouts.
  set_target_properties(lockstep_${kind}_headers PROPERTIES CXX_COMPILER_LAUNCHER "")
  set(header ${PROJECT_BINARY_DIR}/CMakeFiles/lockstep_${kind}_headers.dir/cmake_pch.hxx)
  add_custom_command(
    OUTPUT ${header}.pch.sum
    COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -w -x c++ -E -P -dD -DSPDLOG_FMT_EXTERNAL ${header}
            -MD -MF ${header}.sum.d -MT ${header}.pch.sum -o ${header}.pch.sum
    DEPFILE ${header}.sum.d)
  add_custom_target(lockstep_${kind}_checksum DEPENDS ${header}.pch.sum)
endforeach()
target_link_libraries(lockstep_test_headers PRIVATE GTest::gmock)
