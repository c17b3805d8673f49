lockstep_add_module(router DEPENDENCIES lockstep_cluster
  TEST_SHARD_COUNT 3)
