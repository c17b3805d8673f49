lockstep_add_module(ingest DEPENDENCIES lockstep_change_log lockstep_client PkgConfig::rdkafka
  PkgConfig::xxhash)
