#pragma once

#include <vector>

#include "net/grpc_server/method.h"

namespace lockstep::rpc {

// The streaming calls that follow one value. For the thread of their sessions only.
class WatcherList {
 public:
  // Sends the current value, if there is one. Fails with UNAVAILABLE after EndWatches.
  absl::Status AddWatcher(const Call& call);
  // Sends `message` to the watchers if it differs from the current value.
  void SetValue(const google::protobuf::Message& message);
  // Finishes the calls with UNAVAILABLE.
  void EndWatches();

 private:
  std::vector<Call> calls_;
  std::unique_ptr<google::protobuf::Message> value_;
  bool has_ended_ = false;
};

}  // namespace lockstep::rpc
