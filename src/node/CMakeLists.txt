lockstep_add_module(node
  DEPENDENCIES lockstep_cluster lockstep_index lockstep_net lockstep_store
               lockstep_manifest lockstep_proto_grpc
  TEST_DEPENDENCIES lockstep_index_testing)
