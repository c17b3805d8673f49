add_executable(cold_cost cold_cost.cc)
target_link_libraries(cold_cost PRIVATE lockstep_node CLI11::CLI11)
