lockstep_add_module(transport
  DEPENDENCIES lockstep_common protobuf::libprotobuf OpenSSL::SSL
  TEST_DEPENDENCIES lockstep_net)
