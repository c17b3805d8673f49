lockstep_add_module(migration DEPENDENCIES lockstep_builder lockstep_change_log lockstep_controller
                    PkgConfig::xxhash)
