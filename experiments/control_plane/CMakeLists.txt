add_executable(stub_cluster stub_cluster.cc)
target_link_libraries(stub_cluster PRIVATE lockstep_controller_testing CLI11::CLI11)
target_link_libraries(stub_cluster PRIVATE PkgConfig::jemalloc)
