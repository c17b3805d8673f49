lockstep_add_module(transport
  DEPENDENCIES lockstep_common protobuf::libprotobuf OpenSSL::SSL)
