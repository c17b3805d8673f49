lockstep_add_module(launcher
  DEPENDENCIES lockstep_client lockstep_store CURL::libcurl nlohmann_json::nlohmann_json)
