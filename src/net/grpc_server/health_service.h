#pragma once

#include <functional>
#include <string>

#include "net/grpc_server/watcher_list.h"

namespace lockstep::rpc {

// gRPC's health checking protocol for a server of one service. For one event loop's thread only.
class HealthService {
 public:
  static const google::protobuf::ServiceDescriptor* GetDescriptor();

  HealthService(std::string service_name, std::function<bool()> is_serving)
      : service_name_(std::move(service_name)), is_serving_(std::move(is_serving)) {}

  // The handlers refer to this object.
  void AddMethods(MethodTable& methods);
  // Call when the result of `is_serving` may have changed.
  void NotifyWatchers();
  void EndWatches();

 private:
  absl::Status AnswerRequest(bool is_watch, const Request& request);

  const std::string service_name_;
  const std::function<bool()> is_serving_;
  WatcherList watchers_;
  WatcherList unknown_service_watchers_;
};

}  // namespace lockstep::rpc
