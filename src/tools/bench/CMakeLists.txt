lockstep_add_module(bench
  DEPENDENCIES lockstep_client lockstep_generator nlohmann_json::nlohmann_json)
