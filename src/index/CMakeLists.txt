lockstep_add_module(index DEPENDENCIES lockstep_common PkgConfig::xxhash Eigen3::Eigen TBB::tbb
                    TEST_GROUPS */dot */cosine */l2)
# Sanitizers prevent the vectorization that a pragma in a kernel asks for.
target_compile_options(lockstep_index PRIVATE -Wno-pass-failed)
# Lets loops with a square root vectorize; the results stay the same.
target_compile_options(lockstep_index PRIVATE -fno-math-errno)
# Functions that pass vectors wider than the baseline's registers are always inlined.
target_compile_options(lockstep_index PUBLIC -Wno-psabi)
if(LOCKSTEP_SANITIZERS)
  # Every test that builds an ivf version spends its time in these.
  file(GLOB_RECURSE arithmetic_sources ivf/*.cc kernels/*.cc)
  list(FILTER arithmetic_sources EXCLUDE REGEX "/(ivf_model|list_directory|search_parameters|.*_test)\\.cc$")
  set_source_files_properties(${arithmetic_sources} testing/test_ivf_version.cc
                              PROPERTIES COMPILE_OPTIONS "-O2;-fno-sanitize=fuzzer-no-link"
                                         SKIP_PRECOMPILE_HEADERS ON)
endif()
