#pragma once

#include <functional>
#include <list>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "controller/core/commands.h"
#include "controller/core/validations.h"
#include "controller/leader/archive.h"
#include "controller/leader/leader.h"
#include "controller/monitoring/monitor.h"
#include "lockstep/v1/admin.pb.h"
#include "net/grpc_server/blocking_server.h"
#include "net/server_options.h"

namespace lockstep::controller {

// Implements admin.proto; admin_server.cc lists the methods. Thread-safe.
class AdminService final {
 public:
  // All arguments must outlive the service.
  AdminService(const ServerOptions& server, const CoreOptions& options, Leader& leader,
               Archive& archive, store::Store& store, Monitor& monitor)
      : server_(server),
        options_(options),
        leader_(leader),
        archive_(archive),
        store_(store),
        monitor_(monitor) {}

  // Does not block. Fails with UNAVAILABLE on a standby.
  absl::StatusOr<v1::ClusterStatus> DescribeStatus(bool omit_replicas) const;

  absl::Status GetStatus(const rpc::BlockingCall& call, const v1::GetStatusRequest& request,
                         v1::ClusterStatus& response);
  absl::Status StartRollout(const rpc::BlockingCall& call, const v1::StartRolloutRequest& request,
                            v1::CommandResponse& response);
  absl::Status PlanRollout(const rpc::BlockingCall& call, const v1::StartRolloutRequest& request,
                           v1::RolloutPlan& response);
  absl::Status WaitForRollout(const rpc::BlockingCall& call,
                              const v1::WaitForRolloutRequest& request,
                              v1::WaitForRolloutResponse& response);
  absl::Status Activate(const rpc::BlockingCall& call, const v1::CommandHeader& request,
                        v1::CommandResponse& response);
  absl::Status ActivateVersion(const rpc::BlockingCall& call, const v1::VersionRequest& request,
                               v1::CommandResponse& response);
  absl::Status Abort(const rpc::BlockingCall& call, const v1::CommandHeader& request,
                     v1::CommandResponse& response);
  absl::Status Rollback(const rpc::BlockingCall& call, const v1::CommandHeader& request,
                        v1::CommandResponse& response);
  absl::Status RollbackFromVersion(const rpc::BlockingCall& call, const v1::VersionRequest& request,
                                   v1::CommandResponse& response);
  absl::Status RollbackPastUpserts(const rpc::BlockingCall& call, const v1::VersionRequest& request,
                                   v1::CommandResponse& response);
  absl::Status AbortVersion(const rpc::BlockingCall& call, const v1::VersionRequest& request,
                            v1::CommandResponse& response);
  absl::Status Retire(const rpc::BlockingCall& call, const v1::CommandHeader& request,
                      v1::CommandResponse& response);
  absl::Status DrainNode(const rpc::BlockingCall& call, const v1::NodeRequest& request,
                         v1::CommandResponse& response);
  absl::Status UndrainNode(const rpc::BlockingCall& call, const v1::NodeRequest& request,
                           v1::CommandResponse& response);
  absl::Status RemoveNode(const rpc::BlockingCall& call, const v1::NodeRequest& request,
                          v1::CommandResponse& response);
  absl::Status UpdateBlocklist(const rpc::BlockingCall& call,
                               const v1::UpdateBlocklistRequest& request,
                               v1::UpdateBlocklistResponse& response);
  absl::Status ListBlocklist(const rpc::BlockingCall& call, const v1::ListBlocklistRequest& request,
                             v1::ListBlocklistResponse& response);
  absl::Status ListReferences(const rpc::BlockingCall& call,
                              const v1::ListReferencesRequest& request,
                              v1::ListReferencesResponse& response);
  absl::Status ListQueries(const rpc::BlockingCall&, const v1::ListQueriesRequest& request,
                           v1::BatchSearchRequest& response) {
    return monitor_.ListQueries(request, response);
  }
  absl::Status SearchExactly(const rpc::BlockingCall& call, const v1::BatchSearchRequest& request,
                             v1::BatchSearchResponse& response) {
    return monitor_.SearchExactly(call, request, response);
  }

 private:
  struct RolloutCall {
    const rpc::BlockingCall* call = nullptr;
    Validation validation;
  };

  std::vector<Validation> ListValidations() const;
  absl::Status RunCommand(const v1::CommandHeader& header, const CommandFunction& command,
                          v1::CommandResponse& response);
  // Runs `command`. Reads the store only if it is refused for upserts that the rollback target may
  // include.
  absl::Status RunRollback(const v1::CommandHeader& header, const CommandFunction& command,
                           v1::CommandResponse& response);
  // Runs `command`, and waits until every router with a lease has dropped the aborted version.
  absl::Status RunAbort(const v1::CommandHeader& header, const CommandFunction& command,
                        v1::CommandResponse& response);
  // Runs `release_hold` if the held version includes the upserts of the active one.
  absl::Status RunActivation(const v1::VersionRequest& request, const CommandFunction& release_hold,
                             v1::CommandResponse& response);
  // Sets `validation.is_upsert` once the version has been read.
  absl::StatusOr<uint64_t> AdmitRollout(const rpc::BlockingCall& call, Validation& validation);
  absl::StatusOr<Candidate> ReadCandidate(const std::string& version,
                                          const std::function<void(bool)>& set_is_upsert = nullptr);
  absl::Status WaitForIdle(const rpc::BlockingCall& call, const v1::StartRolloutRequest& request,
                           const Candidate& candidate);

  const ServerOptions& server_;
  const CoreOptions& options_;
  Leader& leader_;
  Archive& archive_;
  store::Store& store_;
  Monitor& monitor_;

  mutable absl::Mutex mutex_;
  // The StartRollout calls in progress. Nothing is durable before a call returns.
  std::list<RolloutCall> rollout_calls_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::controller
