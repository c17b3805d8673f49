lockstep_add_module(index DEPENDENCIES lockstep_common PkgConfig::xxhash Eigen3::Eigen TBB::tbb)
