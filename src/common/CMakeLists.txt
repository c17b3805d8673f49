lockstep_add_module(common
  DEPENDENCIES absl::status absl::statusor absl::strings absl::time absl::cleanup absl::synchronization
               absl::flat_hash_map absl::flat_hash_set absl::random_random spdlog::spdlog
               Boost::headers OpenSSL::Crypto PkgConfig::prometheus PkgConfig::utf8proc TBB::tbb
               Threads::Threads)
