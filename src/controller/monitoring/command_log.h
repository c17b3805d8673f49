#pragma once

#include <google/protobuf/message.h>

#include <deque>
#include <string>

#include "absl/synchronization/mutex.h"
#include "cluster/alias.h"
#include "common/status.h"
#include "lockstep/v1/admin.pb.h"
#include "net/grpc_server/blocking_server.h"

namespace lockstep::controller {

// Logs and counts each admin call that can change the cluster, and retains the latest refused
// rollouts, activations and rollbacks. Thread-safe.
class CommandLog {
 public:
  // Returns a handler that also records its calls, unless `method` only reads.
  static rpc::BlockingHandler WrapHandler(const std::string& method, rpc::BlockingHandler handler);

  // `command` is as in RefusedRollout. A rollback clears the refused rollbacks of its alias.
  // Another success clears all of its refusals, those of `version`, and those of the aliases that
  // do not exist.
  void RecordOutcome(const std::string& command, const std::string& version,
                     const cluster::Alias& alias, const absl::Status& status);
  // Fails if the last refusal of `version` is of its rollout in another alias than `alias`, which
  // has it. A pipeline's rollback after that rollout must not withdraw it from `alias`.
  absl::Status CheckRollbackAlias(const std::string& version, const cluster::Alias& alias) const;
  void AddRefusedRollouts(v1::ClusterStatus& status) const;

 private:
  mutable absl::Mutex mutex_;
  // As ClusterStatus.refused_rollouts.
  std::deque<v1::RefusedRollout> refusals_ ABSL_GUARDED_BY(mutex_);
};

// Returns the fields of `request` on one line. Long lists and strings are cut, with their size.
std::string FormatArguments(const google::protobuf::Message& request);

}  // namespace lockstep::controller
