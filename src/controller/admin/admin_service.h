#pragma once

#include <functional>
#include <mutex>
#include <set>
#include <string>

#include "controller/core/commands.h"
#include "controller/leader/archive.h"
#include "controller/leader/leader.h"
#include "controller/monitoring/monitor.h"
#include "lockstep/v1/admin.grpc.pb.h"
#include "net/server_options.h"

namespace lockstep::controller {

// Implements admin.proto. Thread-safe.
class AdminService final : public v1::AdminService::Service {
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

  grpc::Status GetStatus(grpc::ServerContext* context, const v1::GetStatusRequest* request,
                         v1::ClusterStatus* response) override;
  grpc::Status StartRollout(grpc::ServerContext* context, const v1::StartRolloutRequest* request,
                            v1::CommandResponse* response) override;
  grpc::Status PlanRollout(grpc::ServerContext* context, const v1::StartRolloutRequest* request,
                           v1::RolloutPlan* response) override;
  grpc::Status WaitForRollout(grpc::ServerContext* context,
                              const v1::WaitForRolloutRequest* request,
                              v1::WaitForRolloutResponse* response) override;
  grpc::Status Activate(grpc::ServerContext* context, const v1::CommandHeader* request,
                        v1::CommandResponse* response) override;
  grpc::Status ActivateVersion(grpc::ServerContext* context, const v1::VersionRequest* request,
                               v1::CommandResponse* response) override;
  grpc::Status Abort(grpc::ServerContext* context, const v1::CommandHeader* request,
                     v1::CommandResponse* response) override;
  grpc::Status Rollback(grpc::ServerContext* context, const v1::CommandHeader* request,
                        v1::CommandResponse* response) override;
  grpc::Status RollbackFromVersion(grpc::ServerContext* context, const v1::VersionRequest* request,
                                   v1::CommandResponse* response) override;
  grpc::Status RollbackPastUpserts(grpc::ServerContext* context, const v1::VersionRequest* request,
                                   v1::CommandResponse* response) override;
  grpc::Status AbortVersion(grpc::ServerContext* context, const v1::VersionRequest* request,
                            v1::CommandResponse* response) override;
  grpc::Status Retire(grpc::ServerContext* context, const v1::CommandHeader* request,
                      v1::CommandResponse* response) override;
  grpc::Status DrainNode(grpc::ServerContext* context, const v1::NodeRequest* request,
                         v1::CommandResponse* response) override;
  grpc::Status UndrainNode(grpc::ServerContext* context, const v1::NodeRequest* request,
                           v1::CommandResponse* response) override;
  grpc::Status RemoveNode(grpc::ServerContext* context, const v1::NodeRequest* request,
                          v1::CommandResponse* response) override;
  grpc::Status UpdateBlocklist(grpc::ServerContext* context,
                               const v1::UpdateBlocklistRequest* request,
                               v1::UpdateBlocklistResponse* response) override;
  grpc::Status ListBlocklist(grpc::ServerContext* context, const v1::ListBlocklistRequest* request,
                             v1::ListBlocklistResponse* response) override;
  grpc::Status ListReferences(grpc::ServerContext* context,
                              const v1::ListReferencesRequest* request,
                              v1::ListReferencesResponse* response) override;
  grpc::Status ListQueries(grpc::ServerContext* context, const v1::ListQueriesRequest* request,
                           v1::BatchSearchRequest* response) override {
    return HandleCall(*context, [&] { return monitor_.ListQueries(*request, *response); });
  }
  grpc::Status SearchExactly(grpc::ServerContext* context, const v1::BatchSearchRequest* request,
                             v1::BatchSearchResponse* response) override {
    return HandleCall(*context,
                      [&] { return monitor_.SearchExactly(*context, *request, *response); });
  }

 private:
  // Checks the admin token, then runs `handler`.
  grpc::Status HandleCall(const grpc::ServerContext& context,
                          const std::function<absl::Status()>& handler) const;
  grpc::Status HandleCommand(const grpc::ServerContext& context, const v1::CommandHeader& header,
                             const CommandFunction& command, v1::CommandResponse& response);
  absl::StatusOr<uint64_t> AdmitRollout(const grpc::ServerContext& context,
                                        const v1::StartRolloutRequest& request);
  absl::StatusOr<Candidate> ReadCandidate(const std::string& version);
  absl::Status WaitForIdle(const grpc::ServerContext& context, const Candidate& candidate);

  const ServerOptions& server_;
  const CoreOptions& options_;
  Leader& leader_;
  Archive& archive_;
  store::Store& store_;
  Monitor& monitor_;

  mutable std::mutex mutex_;
  // The versions of the StartRollout calls in progress. Nothing is durable before a call returns.
  std::multiset<std::string> validating_versions_;
};

}  // namespace lockstep::controller
