#pragma once

#include <google/protobuf/message.h>
#include <grpcpp/server_builder.h>

#include <deque>
#include <string>

#include "absl/synchronization/mutex.h"
#include "common/status.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// Logs and counts each admin call that can change the cluster, and remembers the latest refused
// rollouts. Thread-safe.
class CommandLog {
 public:
  // Records the calls of the server that `builder` builds, which must not outlive the log.
  void InterceptCalls(grpc::ServerBuilder& builder);

  struct Call {
    std::string method;
    std::string peer;
    std::string arguments;
    // Set for StartRollout.
    std::string version;
  };
  void RecordCall(const Call& call, const absl::Status& status);

  void AddRefusedRollouts(v1::ClusterStatus& status) const;

 private:
  mutable absl::Mutex mutex_;
  // Oldest first, since the last accepted rollout.
  std::deque<v1::RefusedRollout> refusals_ ABSL_GUARDED_BY(mutex_);
};

// Returns the fields of `request` on one line. Long lists and strings are cut, with their size.
std::string FormatArguments(const google::protobuf::Message& request);

}  // namespace lockstep::controller
