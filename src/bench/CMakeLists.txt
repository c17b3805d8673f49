lockstep_add_module(bench
  DEPENDENCIES lockstep_client lockstep_version nlohmann_json::nlohmann_json)
