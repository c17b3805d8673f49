lockstep_add_module(client DEPENDENCIES lockstep_net lockstep_proto_grpc)
target_compile_definitions(client_test
  PRIVATE LOCKSTEP_RETRY_CASES_PATH="${PROJECT_SOURCE_DIR}/tests/retry_cases.json")
