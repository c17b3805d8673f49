lockstep_add_module(cluster
  DEPENDENCIES lockstep_change_log lockstep_net lockstep_proto_grpc lockstep_index lockstep_store
               lockstep_version PkgConfig::zstd
  TEST_DEPENDENCIES lockstep_launcher lockstep_store_testing)
target_compile_definitions(cluster_test PRIVATE ETCD_BINARY="${PROJECT_BINARY_DIR}/libexec/etcd")
