lockstep_add_module(node
  DEPENDENCIES lockstep_cluster lockstep_query lockstep_index lockstep_net lockstep_store
               lockstep_version lockstep_proto_grpc
  TEST_DEPENDENCIES lockstep_index_testing)
