lockstep_add_module(common
  DEPENDENCIES absl::status absl::statusor absl::strings absl::time absl::cleanup absl::synchronization
               absl::flat_hash_map absl::flat_hash_set absl::random_random spdlog::spdlog
               Boost::headers OpenSSL::Crypto PkgConfig::prometheus PkgConfig::utf8proc TBB::tbb
               Threads::Threads)

if(LOCKSTEP_SANITIZERS STREQUAL "thread")
  file(READ testing/tsan_support.cc tsan_support)
  string(REGEX MATCHALL "_ZN4absl[A-Za-z0-9_]+" wrapped_symbols "${tsan_support}")
  list(TRANSFORM wrapped_symbols PREPEND "LINKER:--wrap=")
  target_link_options(lockstep_common_testing INTERFACE ${wrapped_symbols})
  target_sources(lockstep_common_testing INTERFACE testing/tsan_support.cc)
endif()
