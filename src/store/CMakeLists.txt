lockstep_add_module(store
  DEPENDENCIES lockstep_common lockstep_proto CURL::libcurl pugixml::pugixml absl::synchronization
               nlohmann_json::nlohmann_json
  TEST_DEPENDENCIES lockstep_common_testing)
