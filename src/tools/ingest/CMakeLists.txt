lockstep_add_module(ingest DEPENDENCIES lockstep_client PkgConfig::rdkafka)
