include(GoogleTest)

# lockstep_add_module(<name> DEPENDENCIES ... [TEST_DEPENDENCIES ...] [TEST_GROUPS ...])
#
# Defines targets from the sources below the current directory:
#   lockstep_<name>          the library
#   lockstep_<name>_testing  testing/*.cc, support code for tests
#   <name>_test              *_test.cc, whose cases CTest runs one by one with the label <name>
#   <stem>                   one executable per *_benchmark.cc (release) and *_fuzz.cc (asan)
#
# Each of TEST_GROUPS is a GoogleTest filter whose cases share a costly fixture, and so one process.
function(lockstep_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDENCIES;TEST_DEPENDENCIES;TEST_GROUPS")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
  foreach(source IN LISTS sources)
    if(source MATCHES "_(test|benchmark|fuzz)\\.cc$")
      list(APPEND ${CMAKE_MATCH_1}_sources ${source})
    elseif(source MATCHES "(^|/)testing/")
      list(APPEND testing_sources ${source})
    else()
      list(APPEND library_sources ${source})
    endif()
  endforeach()

  add_library(lockstep_${name} STATIC ${library_sources})
  target_include_directories(lockstep_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(lockstep_${name} PUBLIC ${module_DEPENDENCIES})
  # Coverage instrumentation slows the tests, so only the modules that fuzzers explore have it.
  if(LOCKSTEP_SANITIZERS MATCHES "address" AND (fuzz_sources OR name MATCHES "^(common|query)$"))
    lockstep_use_precompiled_headers(lockstep_${name} fuzzed)
  else()
    lockstep_use_precompiled_headers(lockstep_${name} product)
  endif()

  set(test_libraries lockstep_${name} ${module_TEST_DEPENDENCIES})
  if(testing_sources)
    add_library(lockstep_${name}_testing STATIC ${testing_sources})
    target_link_libraries(lockstep_${name}_testing PUBLIC ${test_libraries} GTest::gmock)
    lockstep_use_precompiled_headers(lockstep_${name}_testing test)
    list(APPEND test_libraries lockstep_${name}_testing)
  endif()
  list(APPEND test_libraries lockstep_common_testing)

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE ${test_libraries} GTest::gmock_main)
    lockstep_use_precompiled_headers(${name}_test test)
    # CTest starts the cases with the highest cost first. These take minutes under a sanitizer.
    set(cost 0)
    if(name STREQUAL "simulation")
      set(cost 1000)
    endif()
    foreach(group IN LISTS module_TEST_GROUPS)
      add_test(NAME ${name}.${group} COMMAND ${name}_test --gtest_filter=${group})
      set_tests_properties(${name}.${group} PROPERTIES LABELS ${name} COST 1000)
    endforeach()
    list(JOIN module_TEST_GROUPS : grouped_cases)
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_VALUES
                         TEST_FILTER "*-${grouped_cases}"
                         PROPERTIES LABELS ${name} COST ${cost}
                         DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 300)
  endif()
  if(LOCKSTEP_SANITIZERS)
    set(benchmark_sources "")
  endif()
  foreach(source IN LISTS benchmark_sources)
    cmake_path(GET source STEM stem)
    add_executable(${stem} ${source})
    target_link_libraries(${stem} PRIVATE ${test_libraries} benchmark::benchmark_main CLI11::CLI11)
  endforeach()
  foreach(source IN LISTS fuzz_sources)
    cmake_path(GET source STEM stem)
    if(LOCKSTEP_SANITIZERS MATCHES "address")
      add_executable(${stem} ${source})
      target_link_options(${stem} PRIVATE -fsanitize=fuzzer)
      lockstep_use_precompiled_headers(${stem} fuzzed)
      add_test(NAME ${stem} COMMAND ${stem} -seed=1 -max_total_time=10)
    else()
      # Compiled without libFuzzer, so that clang-tidy has a compile command for the file.
      add_library(${stem} OBJECT EXCLUDE_FROM_ALL ${source})
    endif()
    target_link_libraries(${stem} PRIVATE ${test_libraries})
  endforeach()
endfunction()
