#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "controller/admin/validation.h"
#include "controller/core/commands.h"
#include "controller/core/rollouts/rollback.h"
#include "controller/core/rollouts/validations.h"
#include "controller/leader/leader.h"
#include "controller/leader/takedown_log.h"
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
               TakedownLog& takedowns, store::Store& store, Monitor& monitor)
      : server_(server),
        options_(options),
        leader_(leader),
        takedowns_(takedowns),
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
  absl::Status RollbackToVersion(const rpc::BlockingCall& call, const v1::VersionRequest& request,
                                 v1::CommandResponse& response);
  absl::Status RollbackPastUpserts(const rpc::BlockingCall& call, const v1::VersionRequest& request,
                                   v1::CommandResponse& response);
  absl::Status AbortVersion(const rpc::BlockingCall& call, const v1::VersionRequest& request,
                            v1::CommandResponse& response);
  absl::Status Retire(const rpc::BlockingCall& call, const v1::CommandHeader& request,
                      v1::CommandResponse& response);
  absl::Status RetirePreviousVersion(const rpc::BlockingCall& call, const v1::AliasRequest& request,
                                     v1::CommandResponse& response);
  absl::Status DeleteAlias(const rpc::BlockingCall& call, const v1::AliasRequest& request,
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

  // In log_methods.cc, like UpdateBlocklist and ListBlocklist.
  absl::Status GetLogPosition(const rpc::BlockingCall& call,
                              const v1::GetLogPositionRequest& request,
                              v1::GetLogPositionResponse& response);
  absl::Status CreateSpace(const rpc::BlockingCall& call, const v1::CreateSpaceRequest& request,
                           v1::CommandResponse& response);
  absl::Status CreateAttribute(const rpc::BlockingCall& call,
                               const v1::CreateAttributeRequest& request,
                               v1::CommandResponse& response);
  absl::Status ListMissingVectors(const rpc::BlockingCall& call,
                                  const v1::ListMissingVectorsRequest& request,
                                  v1::ListMissingVectorsResponse& response);
  absl::Status TruncateLog(const rpc::BlockingCall& call, const v1::TruncateLogRequest& request,
                           v1::CommandResponse& response);
  absl::Status Restore(const rpc::BlockingCall& call, const v1::RestoreRequest& request,
                       v1::RestoreResponse& response);

 private:
  std::vector<Validation> ListValidations() const;
  absl::Status RunCommand(const v1::CommandHeader& header, const CommandFunction& command,
                          v1::CommandResponse& response, const EntryEditor& edit_entry = nullptr);
  // Runs a command that changes only what `edit_entry` adds.
  absl::Status RunLogCommand(const v1::CommandHeader& header, const EntryEditor& edit_entry,
                             v1::CommandResponse& response);
  // Shows a refusal in the status, and returns `status`. Without `alias`, the version determines
  // it.
  absl::Status RecordOutcome(const std::string& command, const std::string& version,
                             absl::Status status, std::string_view alias = {});
  absl::Status RefuseUnnamedCommand(const std::string& command) const;
  // Like RunCommand, for a command that lets the alias's pending version become active. It first
  // checks the changes that the schema does not summarize, which only a replay shows.
  absl::Status RunActivation(const v1::CommandHeader& header, const CommandFunction& command,
                             v1::CommandResponse& response);
  absl::Status RunRollback(const v1::VersionRequest& request, RollbackDirection direction,
                           v1::CommandResponse& response);
  // Waits until every router with a lease has dropped the last aborted version or deleted alias.
  absl::Status WaitForAbort();
  absl::Status LogValidationStart(const Validation& validation);
  absl::Status AdmitRollout(const rpc::BlockingCall& call, const v1::StartRolloutRequest& request,
                            v1::CommandResponse& response);
  absl::StatusOr<ValidatedVersion> ReadCandidate(const v1::StartRolloutRequest& request);
  absl::Status WaitForIdle(const rpc::BlockingCall& call, const v1::StartRolloutRequest& request,
                           const Candidate& candidate);

  const ServerOptions& server_;
  const CoreOptions& options_;
  Leader& leader_;
  TakedownLog& takedowns_;
  store::Store& store_;
  Monitor& monitor_;

  mutable absl::Mutex mutex_;
  // The StartRollout calls in progress. Nothing is durable before a call returns.
  std::list<Validation> validations_ ABSL_GUARDED_BY(mutex_);
  std::atomic<int> waiting_takedown_count_ = 0;
};

}  // namespace lockstep::controller
