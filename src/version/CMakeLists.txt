lockstep_add_module(version
  DEPENDENCIES lockstep_index lockstep_net lockstep_store Eigen3::Eigen TBB::tbb
  TEST_DEPENDENCIES lockstep_store_testing)
