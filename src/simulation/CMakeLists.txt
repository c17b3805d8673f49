lockstep_add_module(simulation
  DEPENDENCIES lockstep_builder lockstep_cluster_testing lockstep_controller_testing
               lockstep_node lockstep_router
  TEST_DEPENDENCIES CLI11::CLI11
  TEST_SHARD_COUNT 4)
