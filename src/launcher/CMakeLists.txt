lockstep_add_module(launcher
  DEPENDENCIES lockstep_client CURL::libcurl nlohmann_json::nlohmann_json)
