set(stem ${CMAKE_CURRENT_BINARY_DIR}/frame_stream)
add_custom_command(
  OUTPUT ${stem}.pb.cc ${stem}.pb.h ${stem}.grpc.pb.cc ${stem}.grpc.pb.h
  COMMAND protobuf::protoc -I ${CMAKE_CURRENT_SOURCE_DIR} -I ${PROJECT_SOURCE_DIR}/proto
          --cpp_out=${CMAKE_CURRENT_BINARY_DIR} --grpc_out=${CMAKE_CURRENT_BINARY_DIR}
          --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} frame_stream.proto
  DEPENDS frame_stream.proto)
add_custom_target(frame_stream_sources DEPENDS ${stem}.grpc.pb.h)
add_dependencies(lockstep_proto_sources frame_stream_sources)

add_executable(transport_benchmark transport_benchmark.cc ${stem}.pb.cc ${stem}.grpc.pb.cc)
target_include_directories(transport_benchmark SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(transport_benchmark
  PRIVATE lockstep_net lockstep_proto_grpc benchmark::benchmark_main)
target_link_libraries(transport_benchmark PRIVATE PkgConfig::jemalloc)
