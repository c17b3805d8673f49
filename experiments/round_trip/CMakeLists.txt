add_executable(round_trip_probe round_trip_probe.cc)
target_link_libraries(round_trip_probe PRIVATE lockstep_common CLI11::CLI11
                                               nlohmann_json::nlohmann_json)
