# Commands register themselves, so their objects go into the executable and not into an archive.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(lockstep ${sources})
lockstep_use_precompiled_headers(lockstep cli)
target_compile_definitions(lockstep PRIVATE LOCKSTEP_VERSION="${PROJECT_VERSION}")
target_link_libraries(lockstep PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
foreach(module config net store builder generator node router server controller
               client bench capacity ingest launcher migration)
  target_link_libraries(lockstep PRIVATE $<TARGET_NAME_IF_EXISTS:lockstep_${module}>)
endforeach()
if(NOT LOCKSTEP_SANITIZERS)
  target_link_libraries(lockstep PRIVATE PkgConfig::jemalloc)
endif()

# `lockstep up` runs the etcd that scripts/install-dependencies.sh has unpacked.
configure_file(${PROJECT_SOURCE_DIR}/.tools/bin/etcd ${PROJECT_BINARY_DIR}/libexec/etcd COPYONLY)
