lockstep_add_module(builder
  DEPENDENCIES lockstep_version lockstep_validation Eigen3::Eigen TBB::tbb
  TEST_DEPENDENCIES lockstep_generator lockstep_store_testing)
