#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "lockstep/v1/admin.grpc.pb.h"
#include "net/security.h"

namespace lockstep::client {

struct AdminClientOptions {
  std::vector<std::string> controller_addresses;
  Security security;
  // How long a call looks for the elected controller before it fails with UNAVAILABLE.
  Duration election_timeout = std::chrono::seconds(20);
  // Once it is stopped, calls fail with CANCELLED within a few seconds.
  std::stop_token stop_token;
};

// A client of AdminService that follows the elected controller. It retries a command under one
// request id, so the command acts once. ABORTED means busy. An empty `alias` means `default`.
// Not thread-safe.
class AdminClient {
 public:
  using ProgressCallback = std::function<void(const v1::Rollout&)>;

  explicit AdminClient(AdminClientOptions options);

  absl::StatusOr<v1::ClusterStatus> GetStatus(bool omit_replicas = false);
  absl::StatusOr<v1::RolloutPlan> PlanRollout(const std::string& version,
                                              const v1::RolloutOptions& options = {},
                                              const std::string& alias = "");

  // These return the id of the rollout that they started or changed, or 0 for none.
  absl::StatusOr<uint64_t> StartRollout(const std::string& version,
                                        const v1::RolloutOptions& options = {},
                                        const std::string& alias = "");
  absl::StatusOr<uint64_t> ActivateRollout(const std::string& version,
                                           std::optional<uint64_t> max_missing_vectors = {});
  absl::StatusOr<uint64_t> AbortRollout(const std::string& version);
  absl::StatusOr<uint64_t> RetirePreviousVersion(const std::string& alias = "");

  // GetStatus lists the aliases.
  absl::Status DeleteAlias(const std::string& alias);

  // If the response has no rollout id, the command activates nothing, and its message says why.
  absl::StatusOr<v1::CommandResponse> StartRollbackFrom(const std::string& version,
                                                        bool drops_unfit_changes = false);
  absl::StatusOr<v1::CommandResponse> StartRollbackTo(const std::string& version,
                                                      bool drops_unfit_changes = false);

  // Returns the rollout once it has reached `phase`, or as it is at `deadline`. Fails with
  // FAILED_PRECONDITION and the reason if it is rejected or aborted, and with ABORTED if missing
  // vectors have restored its hold. Waits for up to 10 minutes without an elected controller.
  absl::StatusOr<v1::Rollout> WaitForRollout(uint64_t rollout_id, v1::RolloutPhase phase,
                                             const ProgressCallback& on_progress = nullptr,
                                             TimePoint deadline = TimePoint::max());

  absl::Status DrainNode(const std::string& node);
  absl::Status UndrainNode(const std::string& node);
  absl::Status RemoveNode(const std::string& node);

  // Returns once the change is durable and the nodes apply it. Sets the header.
  absl::StatusOr<v1::UpdateBlocklistResponse> UpdateBlocklist(v1::UpdateBlocklistRequest request);
  absl::StatusOr<v1::ListBlocklistResponse> ListBlocklist();
  absl::StatusOr<v1::ListReferencesResponse> ListReferences(const std::string& lock_key);
  absl::StatusOr<v1::BatchSearchRequest> ListQueries(const std::string& version,
                                                     uint32_t max_count);
  absl::StatusOr<v1::BatchSearchResponse> SearchExactly(const v1::BatchSearchRequest& batch);

  absl::StatusOr<uint64_t> GetLogPosition();
  // Both set the header.
  absl::StatusOr<v1::CommandResponse> CreateSpace(v1::CreateSpaceRequest request);
  absl::StatusOr<v1::CommandResponse> CreateAttribute(v1::CreateAttributeRequest request);
  absl::StatusOr<v1::ListMissingVectorsResponse> ListMissingVectors(const std::string& space);
  absl::Status TruncateLog(uint64_t log_position);
  absl::StatusOr<v1::RestoreResponse> RestoreLog(const std::vector<std::string>& without_names);

 private:
  using Stub = v1::AdminService::Stub;
  template <typename Request, typename Response>
  using Method = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Response*);

  template <typename Request, typename Response>
  absl::StatusOr<Response> CallOnce(size_t controller_index, Method<Request, Response> method,
                                    const Request& request, Duration timeout,
                                    const std::stop_token& stop_token) const;
  absl::Status FindLeader();
  // A longer `retry_timeout` replaces `timeout` once an attempt has exceeded that.
  template <typename Request, typename Response>
  absl::StatusOr<Response> CallLeader(Method<Request, Response> method, const Request& request,
                                      Duration timeout, Duration election_timeout,
                                      Duration retry_timeout = {});
  template <typename Request, typename Response>
  absl::StatusOr<Response> SendCommand(Method<Request, Response> method, const Request& request,
                                       Duration retry_timeout = {});

  absl::StatusOr<v1::CommandHeader> MakeHeaderAtCurrentEpoch();
  absl::Status SendNodeCommand(Method<v1::NodeRequest, v1::CommandResponse> method,
                               const std::string& node);

  AdminClientOptions options_;
  std::vector<std::unique_ptr<Stub>> stubs_;
  std::optional<size_t> leader_index_;
};

}  // namespace lockstep::client
