# lockstep_proto holds the messages; lockstep_proto_grpc adds the service stubs.

file(GLOB_RECURSE protos CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.proto)
foreach(proto IN LISTS protos)
  string(REGEX REPLACE "\\.proto$" "" stem ${CMAKE_CURRENT_BINARY_DIR}/${proto})
  set(outputs ${stem}.pb.cc ${stem}.pb.h)
  set(arguments --cpp_out=${CMAKE_CURRENT_BINARY_DIR})
  list(APPEND message_sources ${stem}.pb.cc)
  file(STRINGS ${proto} services REGEX "^service ")
  if(services)
    list(APPEND outputs ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
    list(APPEND arguments --grpc_out=${CMAKE_CURRENT_BINARY_DIR}
         --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN})
    list(APPEND service_sources ${stem}.grpc.pb.cc)
  endif()
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I ${CMAKE_CURRENT_SOURCE_DIR} ${arguments} ${proto}
    DEPENDS ${proto})
endforeach()
add_custom_target(lockstep_proto_sources DEPENDS ${message_sources} ${service_sources})

add_library(lockstep_proto STATIC ${message_sources})
target_include_directories(lockstep_proto SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(lockstep_proto PUBLIC protobuf::libprotobuf)
add_dependencies(lockstep_proto lockstep_proto_sources)

add_library(lockstep_proto_grpc STATIC ${service_sources})
target_link_libraries(lockstep_proto_grpc PUBLIC lockstep_proto PkgConfig::grpc)
