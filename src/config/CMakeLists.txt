lockstep_add_module(config DEPENDENCIES lockstep_common CLI11::CLI11 PkgConfig::toml)
