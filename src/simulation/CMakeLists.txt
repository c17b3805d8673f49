lockstep_add_module(simulation
  DEPENDENCIES lockstep_builder lockstep_cluster_testing lockstep_controller_testing
               lockstep_node lockstep_router
  TEST_DEPENDENCIES CLI11::CLI11)
if(NOT LOCKSTEP_SANITIZERS)
  # With 1,000 nodes, glibc's allocator takes a third of the time.
  target_link_libraries(simulation_test PRIVATE PkgConfig::jemalloc)
endif()
