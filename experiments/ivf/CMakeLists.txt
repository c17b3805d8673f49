add_executable(ivf_benchmark ivf_benchmark.cc catalog.cc)
target_link_libraries(ivf_benchmark PRIVATE lockstep_builder CLI11::CLI11)
target_link_libraries(ivf_benchmark PRIVATE PkgConfig::jemalloc)

add_executable(memory_probe memory_probe.cc)
target_link_libraries(memory_probe PRIVATE lockstep_common)

add_executable(written_rows_benchmark written_rows_benchmark.cc catalog.cc)
target_link_libraries(written_rows_benchmark PRIVATE lockstep_builder CLI11::CLI11 PkgConfig::jemalloc)
