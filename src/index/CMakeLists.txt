lockstep_add_module(index DEPENDENCIES lockstep_common PkgConfig::xxhash Eigen3::Eigen TBB::tbb)
# Sanitizers prevent the vectorization that a pragma in a kernel asks for.
target_compile_options(lockstep_index PRIVATE -Wno-pass-failed)
# Lets loops with a square root vectorize; the results stay the same.
target_compile_options(lockstep_index PRIVATE -fno-math-errno)
if(LOCKSTEP_SANITIZERS)
  # These parse no input, and every test that builds an ivf version spends its time in them.
  file(GLOB ivf_arithmetic_sources ivf/*.cc)
  list(FILTER ivf_arithmetic_sources EXCLUDE REGEX "/(ivf_index|ivf_searcher|plan|quantizer)\\.cc$")
  set_source_files_properties(${ivf_arithmetic_sources} testing/test_ivf_version.cc
                              PROPERTIES COMPILE_OPTIONS "-O2;-fno-sanitize=fuzzer-no-link")
endif()
