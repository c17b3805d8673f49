#include "client/admin_client.h"

#include <fmt/ranges.h>

#include <thread>

#include "absl/random/random.h"
#include "common/backoff.h"
#include "common/process.h"
#include "common/units.h"
#include "net/enum_names.h"
#include "net/grpc.h"

namespace lockstep::client {
namespace {

// Short, because a paused controller accepts a connection and then stays silent.
constexpr Duration kReadTimeout = std::chrono::seconds(3);
constexpr Duration kCommandTimeout = std::chrono::seconds(60);
// A validation reads much of a version from the store. The first attempt still has the shorter
// timeout, after which the call leaves a controller that hangs and has been replaced.
constexpr Duration kValidationTimeout = std::chrono::hours(1);
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(25);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kRolloutElectionTimeout = std::chrono::minutes(10);
constexpr uint32_t kProgressIntervalMs = 250;

v1::CommandHeader MakeHeader() {
  absl::BitGen random;
  v1::CommandHeader header;
  header.set_request_id(fmt::format("{:016x}{:016x}", absl::Uniform<uint64_t>(random),
                                    absl::Uniform<uint64_t>(random)));
  return header;
}

v1::VersionRequest MakeVersionRequest(const std::string& version) {
  v1::VersionRequest request;
  *request.mutable_header() = MakeHeader();
  request.set_version(version);
  return request;
}

// A controller that stops during a call cancels it.
bool IsRetryable(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) ||
         absl::IsCancelled(status);
}

}  // namespace

AdminClient::AdminClient(AdminClientOptions options) : options_(std::move(options)) {
  LOCKSTEP_CHECK(!options_.controller_addresses.empty());
  for (const std::string& address : options_.controller_addresses) {
    stubs_.push_back(v1::AdminService::NewStub(CreateChannel(address, options_.security)));
  }
}

template <typename Request, typename Response>
absl::StatusOr<Response> AdminClient::CallOnce(size_t controller_index,
                                               Method<Request, Response> method,
                                               const Request& request, Duration timeout,
                                               const std::stop_token& stop_token) const {
  grpc::ClientContext context;
  PrepareCall(context, timeout, options_.security.admin_token);
  const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
  Response response;
  LOCKSTEP_RETURN_IF_ERROR(
      FromGrpcStatus((*stubs_[controller_index].*method)(&context, request, &response)));
  return response;
}

// Asks all controllers at once, so that a paused one delays nothing.
absl::Status AdminClient::FindLeader() {
  v1::GetStatusRequest probe;
  probe.set_omit_replicas(true);
  std::vector<absl::Status> statuses(stubs_.size());
  {
    std::stop_source found;
    std::vector<std::jthread> threads;
    threads.reserve(stubs_.size());
    for (size_t index = 0; index < stubs_.size(); ++index) {
      threads.emplace_back([&, index] {
        statuses[index] =
            CallOnce(index, &Stub::GetStatus, probe, kReadTimeout, found.get_token()).status();
        if (statuses[index].ok()) found.request_stop();
      });
    }
  }
  if (const auto leader = std::ranges::find(statuses, absl::OkStatus()); leader != statuses.end()) {
    leader_index_ = leader - statuses.begin();
    return absl::OkStatus();
  }
  for (size_t index = 0; index < statuses.size(); ++index) {
    statuses[index] = AddContext(statuses[index], options_.controller_addresses[index]);
    if (!IsRetryable(statuses[index])) return statuses[index];
  }
  return absl::UnavailableError(fmt::format("{}", fmt::join(statuses, "; ")));
}

template <typename Request, typename Response>
absl::StatusOr<Response> AdminClient::CallLeader(Method<Request, Response> method,
                                                 const Request& request, Duration timeout,
                                                 Duration election_timeout,
                                                 Duration retry_timeout) {
  TimePoint deadline = TimePoint::max();
  Backoff backoff(kFirstRetryDelay, kMaxRetryDelay);
  while (true) {
    // A long timeout is spent only on a controller that has just answered.
    absl::Status status =
        leader_index_ && timeout <= kReadTimeout ? absl::OkStatus() : FindLeader();
    if (status.ok()) {
      auto response = CallOnce(*leader_index_, method, request, timeout, options_.stop_token);
      if (response.ok()) return response;
      status = response.status();
      if (absl::IsDeadlineExceeded(status) && timeout < retry_timeout) {
        timeout = retry_timeout;
        deadline = TimePoint::max();
      }
    }
    if (!IsRetryable(status)) return status;
    leader_index_.reset();
    deadline = std::min(deadline, Clock::now() + election_timeout);
    if (!SleepFor(backoff.TakeDelay(), options_.stop_token))
      return absl::CancelledError("interrupted");
    if (Clock::now() >= deadline) {
      return absl::UnavailableError(fmt::format("no elected controller answered within {} ({})",
                                                FormatDuration(election_timeout), status));
    }
  }
}

template <typename Request, typename Response>
absl::StatusOr<Response> AdminClient::SendCommand(Method<Request, Response> method,
                                                  const Request& request, Duration retry_timeout) {
  return CallLeader(method, request, kCommandTimeout, options_.election_timeout, retry_timeout);
}

absl::StatusOr<v1::ClusterStatus> AdminClient::GetStatus(bool omit_replicas) {
  v1::GetStatusRequest request;
  request.set_omit_replicas(omit_replicas);
  return CallLeader(&Stub::GetStatus, request, kReadTimeout, options_.election_timeout);
}

absl::StatusOr<v1::CommandHeader> AdminClient::MakeHeaderAtCurrentEpoch() {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::ClusterStatus status, GetStatus(/*omit_replicas=*/true));
  v1::CommandHeader header = MakeHeader();
  if (status.epoch() > 0) header.set_expected_epoch(status.epoch());
  return header;
}

absl::StatusOr<v1::RolloutPlan> AdminClient::PlanRollout(const std::string& version,
                                                         const v1::RolloutOptions& options,
                                                         const std::string& alias) {
  v1::StartRolloutRequest request;
  request.set_version(version);
  *request.mutable_options() = options;
  request.set_alias(alias);
  return SendCommand(&Stub::PlanRollout, request, kValidationTimeout);
}

absl::StatusOr<uint64_t> AdminClient::StartRollout(const std::string& version,
                                                   const v1::RolloutOptions& options,
                                                   const std::string& alias) {
  v1::StartRolloutRequest request;
  LOCKSTEP_ASSIGN_OR_RETURN(*request.mutable_header(), MakeHeaderAtCurrentEpoch());
  request.set_version(version);
  *request.mutable_options() = options;
  request.set_alias(alias);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto response,
                            SendCommand(&Stub::StartRollout, request, kValidationTimeout));
  return response.rollout_id();
}

absl::StatusOr<uint64_t> AdminClient::ActivateRollout(const std::string& version,
                                                      std::optional<uint64_t> max_missing_vectors) {
  v1::VersionRequest request = MakeVersionRequest(version);
  if (max_missing_vectors) request.set_max_missing_vectors(*max_missing_vectors);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto response, SendCommand(&Stub::ActivateVersion, request));
  return response.rollout_id();
}

absl::StatusOr<uint64_t> AdminClient::AbortRollout(const std::string& version) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto response,
                            SendCommand(&Stub::AbortVersion, MakeVersionRequest(version)));
  return response.rollout_id();
}

absl::StatusOr<uint64_t> AdminClient::RetirePreviousVersion(const std::string& alias) {
  v1::AliasRequest request;
  LOCKSTEP_ASSIGN_OR_RETURN(*request.mutable_header(), MakeHeaderAtCurrentEpoch());
  request.set_alias(alias);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto response,
                            SendCommand(&Stub::RetirePreviousVersion, request));
  return response.rollout_id();
}

absl::Status AdminClient::DeleteAlias(const std::string& alias) {
  v1::AliasRequest request;
  *request.mutable_header() = MakeHeader();
  request.set_alias(alias);
  return SendCommand(&Stub::DeleteAlias, request).status();
}

absl::StatusOr<v1::CommandResponse> AdminClient::StartRollbackFrom(const std::string& version,
                                                                   bool drops_unfit_changes) {
  v1::VersionRequest request = MakeVersionRequest(version);
  request.set_drop_unfit_changes(drops_unfit_changes);
  return SendCommand(&Stub::RollbackFromVersion, request);
}

absl::StatusOr<v1::CommandResponse> AdminClient::StartRollbackTo(const std::string& version,
                                                                 bool drops_unfit_changes) {
  v1::VersionRequest request = MakeVersionRequest(version);
  request.set_drop_unfit_changes(drops_unfit_changes);
  return SendCommand(&Stub::RollbackToVersion, request);
}

absl::StatusOr<v1::Rollout> AdminClient::WaitForRollout(uint64_t rollout_id, v1::RolloutPhase phase,
                                                        const ProgressCallback& on_progress,
                                                        TimePoint deadline) {
  v1::WaitForRolloutRequest request;
  request.set_rollout_id(rollout_id);
  request.set_phase(phase);
  request.set_timeout_ms(kProgressIntervalMs);
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const auto response,
        CallLeader(&Stub::WaitForRollout, request, kReadTimeout, kRolloutElectionTimeout));
    const v1::Rollout& rollout = response.rollout();
    if (response.reached()) return rollout;
    if (rollout.phase() == v1::ROLLOUT_PHASE_REJECTED ||
        rollout.phase() == v1::ROLLOUT_PHASE_ABORTED) {
      return absl::FailedPreconditionError(
          fmt::format("the rollout of version '{}' was {}: {}", rollout.version(),
                      GetEnumName(rollout.phase()), rollout.reason()));
    }
    if (Clock::now() >= deadline) return rollout;
    if (on_progress) on_progress(rollout);
  }
}

absl::Status AdminClient::SendNodeCommand(Method<v1::NodeRequest, v1::CommandResponse> method,
                                          const std::string& node) {
  v1::NodeRequest request;
  *request.mutable_header() = MakeHeader();
  request.set_node(node);
  return SendCommand(method, request).status();
}

absl::Status AdminClient::DrainNode(const std::string& node) {
  return SendNodeCommand(&Stub::DrainNode, node);
}

absl::Status AdminClient::UndrainNode(const std::string& node) {
  return SendNodeCommand(&Stub::UndrainNode, node);
}

absl::Status AdminClient::RemoveNode(const std::string& node) {
  return SendNodeCommand(&Stub::RemoveNode, node);
}

absl::StatusOr<v1::UpdateBlocklistResponse> AdminClient::UpdateBlocklist(
    v1::UpdateBlocklistRequest request) {
  *request.mutable_header() = MakeHeader();
  return SendCommand(&Stub::UpdateBlocklist, request);
}

absl::StatusOr<v1::ListBlocklistResponse> AdminClient::ListBlocklist() {
  return SendCommand(&Stub::ListBlocklist, v1::ListBlocklistRequest());
}

absl::StatusOr<v1::ListReferencesResponse> AdminClient::ListReferences(
    const std::string& lock_key) {
  v1::ListReferencesRequest request;
  request.set_lock_key(lock_key);
  return SendCommand(&Stub::ListReferences, request);
}

absl::StatusOr<v1::BatchSearchRequest> AdminClient::ListQueries(const std::string& version,
                                                                uint32_t max_count) {
  v1::ListQueriesRequest request;
  request.set_version(version);
  request.set_max_count(max_count);
  return SendCommand(&Stub::ListQueries, request);
}

absl::StatusOr<v1::BatchSearchResponse> AdminClient::SearchExactly(
    const v1::BatchSearchRequest& batch) {
  return SendCommand(&Stub::SearchExactly, batch);
}

absl::StatusOr<uint64_t> AdminClient::GetLogPosition() {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto response,
                            SendCommand(&Stub::GetLogPosition, v1::GetLogPositionRequest()));
  return response.log_position();
}

absl::StatusOr<v1::CommandResponse> AdminClient::CreateSpace(v1::CreateSpaceRequest request) {
  *request.mutable_header() = MakeHeader();
  return SendCommand(&Stub::CreateSpace, request);
}

absl::StatusOr<v1::CommandResponse> AdminClient::CreateAttribute(
    v1::CreateAttributeRequest request) {
  *request.mutable_header() = MakeHeader();
  return SendCommand(&Stub::CreateAttribute, request);
}

absl::StatusOr<v1::ListMissingVectorsResponse> AdminClient::ListMissingVectors(
    const std::string& space) {
  v1::ListMissingVectorsRequest request;
  request.set_space(space);
  return SendCommand(&Stub::ListMissingVectors, request);
}

absl::Status AdminClient::TruncateLog(uint64_t log_position) {
  v1::TruncateLogRequest request;
  *request.mutable_header() = MakeHeader();
  request.set_log_position(log_position);
  return SendCommand(&Stub::TruncateLog, request).status();
}

absl::StatusOr<v1::RestoreResponse> AdminClient::RestoreLog(
    const std::vector<std::string>& without_names) {
  v1::RestoreRequest request;
  *request.mutable_header() = MakeHeader();
  request.mutable_without()->Add(without_names.begin(), without_names.end());
  return SendCommand(&Stub::Restore, request, kValidationTimeout);
}

}  // namespace lockstep::client
