#pragma once

#include <google/protobuf/descriptor.h>

#include <vector>

#include "net/grpc_server/method.h"

namespace lockstep::rpc {

// Adds gRPC's reflection protocol, which describes `services` to tools such as grpcurl.
void AddReflectionMethods(const std::vector<const google::protobuf::ServiceDescriptor*>& services,
                          MethodTable& methods);

}  // namespace lockstep::rpc
