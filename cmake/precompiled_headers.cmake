# lockstep_use_precompiled_headers(<target> <product|test>)
#
# In the sanitizer presets, compiles <target> with the library headers that most files include. The
# release preset has no precompiled headers, so it finds a missing #include.
function(lockstep_use_precompiled_headers target kind)
  if(LOCKSTEP_SANITIZERS)
    target_precompile_headers(${target} REUSE_FROM lockstep_${kind}_headers)
    target_compile_options(${target} PRIVATE ${lockstep_${kind}_options})
  endif()
endfunction()

if(NOT LOCKSTEP_SANITIZERS)
  return()
endif()

# Clang requires these to be equal in a precompiled header and its users, and some targets set them.
add_compile_options(-pthread -fno-math-errno)
# Lets ccache reuse a precompiled header.
add_compile_options("SHELL:-Xclang -fno-pch-timestamp")

set(product_headers
    <algorithm> <atomic> <bit> <chrono> <cmath> <deque> <filesystem> <functional> <future> <map>
    <memory> <numeric> <optional> <random> <ranges> <set> <span> <stop_token> <string> <thread>
    <variant> <vector> <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
    <absl/random/random.h> <absl/status/statusor.h> <absl/synchronization/mutex.h> <fmt/ranges.h>
    <google/protobuf/generated_message_reflection.h> <google/protobuf/map_field_inl.h>
    <google/protobuf/message.h> <spdlog/spdlog.h>)
set(test_headers ${product_headers} <gmock/gmock.h>)
# The fuzzers need no coverage of test code.
set(lockstep_test_options -fno-sanitize=fuzzer-no-link)

file(CONFIGURE OUTPUT empty.cc CONTENT "")
foreach(kind product test)
  add_library(lockstep_${kind}_headers OBJECT ${PROJECT_BINARY_DIR}/empty.cc)
  target_link_libraries(lockstep_${kind}_headers PRIVATE spdlog::spdlog)
  target_compile_options(lockstep_${kind}_headers PRIVATE ${lockstep_${kind}_options})
  target_precompile_headers(lockstep_${kind}_headers PRIVATE ${${kind}_headers})
endforeach()
target_link_libraries(lockstep_test_headers PRIVATE GTest::gmock)
